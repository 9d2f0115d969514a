package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.failover.WalStreams.Address;
import dev.fencecache.postgres.failover.WalStreams.Interval;
import dev.fencecache.postgres.failover.WalStreams.Receiver;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SenderAttributionTest {
  private static final int LISTED_COUNT = 3;
  private static final Address PRIMARY_ADDRESS = new Address("db0", 5432);

  /** One connection, either end of which can end first. */
  private static final class Link {
    String id;
    boolean isListed;
    boolean isDirect;
    boolean hasSender;
    Long sendMicros;
  }

  /** A primary with listed standbys and an unlisted one, which has the last index. */
  private static final class Simulation {
    final long seed;
    final Random random;
    final List<Instance> instances =
        IntStream.rangeClosed(0, LISTED_COUNT)
            .mapToObj(
                index ->
                    new Instance(
                        "node-" + index,
                        new JdbcUrl("jdbc:postgresql://db" + index + "/shop"),
                        index == 0))
            .toList();
    final Observations observations = new Observations(instances);
    final SenderAttribution attribution = observations.getAttribution(instances.getFirst());
    final ClockReading startedAt = ClockReading.of(new ManualClock());
    final Link[] receivers = new Link[LISTED_COUNT + 1];
    final List<Link> links = new ArrayList<>();
    boolean hasScannedUnlistedSender;
    long nowMicros;

    Simulation(long seed) {
      this.seed = seed;
      this.random = new Random(seed);
    }

    void runStep() {
      int index = random.nextInt(receivers.length);
      int action = random.nextInt(40);
      if (action == 0) {
        openConnection(index, index == LISTED_COUNT || random.nextInt(4) > 0);
      } else if (action < 4 && !links.isEmpty()) {
        links.remove(random.nextInt(links.size())).hasSender = false;
      } else if (action < 15) {
        sendMessage(index);
      } else if (action < 22) {
        pollPrimary();
      } else if (index < LISTED_COUNT && action < 24) {
        failPoll(index);
      } else if (index < LISTED_COUNT) {
        pollStandby(index);
      }
      assertThat(attribution.hasUnattributedSender() || !hasScannedUnlistedSender)
          .as("UNLISTED_SENDER_ATTRIBUTED at seed=%d", seed)
          .isTrue();
    }

    void openConnection(int index, boolean isDirect) {
      var link = new Link();
      link.id = Long.toString(++nowMicros);
      link.isListed = index < LISTED_COUNT;
      link.isDirect = isDirect;
      link.hasSender = true;
      receivers[index] = link;
      links.add(link);
    }

    void sendMessage(int index) {
      if (receivers[index] != null && receivers[index].hasSender) {
        receivers[index].sendMicros = ++nowMicros;
      }
    }

    void pollPrimary() {
      List<Link> senders = links.stream().filter(link -> link.isDirect).toList();
      hasScannedUnlistedSender = senders.stream().anyMatch(link -> !link.isListed);
      addReply(0, senders.stream().map(link -> link.id).collect(Collectors.toSet()), null);
    }

    void pollStandby(int index) {
      Link link = receivers[index];
      Address upstream = link != null && link.isDirect ? PRIMARY_ADDRESS : new Address("db9", 5432);
      addReply(
          index + 1,
          Set.of(),
          link == null ? null : new Receiver(link.id, upstream, link.sendMicros));
    }

    void failPoll(int index) {
      observations.addObservation(
          instances.get(index + 1), new Observation.Failure(startedAt, "silent", true));
    }

    void addReply(int instanceIndex, Set<String> senderIds, Receiver receiver) {
      var interval = new Interval(++nowMicros, ++nowMicros);
      var streams = new WalStreams(true, senderIds, interval, new Address("", 5432), receiver);
      var status = new ServerStatus(instanceIndex > 0, 1, "1", 1, true, streams);
      observations.addObservation(
          instances.get(instanceIndex), new Observation.Reply(startedAt, status, null, false));
    }

    /** Runs three polls of the primary and of the standbys from {@code firstIndex} on. */
    void pollWithMessages(int firstIndex) {
      for (int count = 0; count < 3; count++) {
        pollPrimary();
        for (int index = firstIndex; index < LISTED_COUNT; index++) {
          sendMessage(index);
          pollStandby(index);
        }
      }
    }
  }

  @Test
  void attributesEveryListedSenderAndNoOther() {
    for (int seed = 0; seed < 300; seed++) {
      var simulation = new Simulation(seed);
      for (int stepCount = 0; stepCount < 1000; stepCount++) {
        simulation.runStep();
      }

      simulation.links.clear();
      IntStream.range(0, LISTED_COUNT).forEach(index -> simulation.openConnection(index, true));
      simulation.pollWithMessages(0);
      assertThat(simulation.attribution.hasUnattributedSender())
          .as("LIVENESS at seed=%d", seed)
          .isFalse();

      simulation.failPoll(0);
      simulation.links.remove(simulation.receivers[1]);
      simulation.openConnection(1, true);
      simulation.pollWithMessages(1);
      assertThat(simulation.attribution.hasUnattributedSender())
          .as("LIVENESS beside a silent standby at seed=%d", seed)
          .isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DB0,       5432, db1,       db0:5432,       10.0.0.1,  true",
    "10.0.0.1,  5432, db1,       db0:6432,       10.0.0.1,  true",
    "db0,       5432, db1,       db0:6432,       127.0.0.1, true",
    "/tmp,      5432, localhost, 127.0.0.1:5432, 127.0.0.1, true",
    "::1,       5432, db0,       db0:5432,       10.0.0.1,  true",
    "127.0.0.1, 5432, db1,       127.0.0.1:5432, 127.0.0.1, false",
    "db0,       5433, db1,       db0:5432,       10.0.0.1,  false",
    "db2,       5432, db1,       db0:5432,       10.0.0.1,  false"
  })
  void recognizesUpstreamByAddress(
      String senderHost,
      int senderPort,
      String standbyHost,
      String primaryAuthority,
      String primaryHost,
      boolean isExpected) {
    var receiver = new Receiver("1", new Address(senderHost, senderPort), null);
    var standby = new WalStreams(true, Set.of(), null, new Address("", 5434), receiver);
    var primary = new WalStreams(true, Set.of(), null, new Address(primaryHost, 5432), null);

    assertThat(
            standby.streamsFrom(
                new JdbcUrl("jdbc:postgresql://" + standbyHost + ":5434/shop"),
                primary,
                new JdbcUrl("jdbc:postgresql://" + primaryAuthority + "/shop")))
        .isEqualTo(isExpected);
  }
}
