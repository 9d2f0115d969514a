package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.failover.ReplicationSnapshot.Failure;
import dev.fencecache.postgres.failover.ReplicationStatus.ClientKind;
import dev.fencecache.postgres.failover.ReplicationStatus.Receiver;
import dev.fencecache.postgres.failover.ReplicationStatus.Sender;
import dev.fencecache.postgres.failover.ReplicationStatus.StartTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One listed standby, and senders that by default differ only in their ids. */
class StandbyMatcherTest {
  private final StandbyMatcher matcher = new StandbyMatcher();
  private String senderSlotName = "";
  private final Map<String, String> namesBySenderId = new HashMap<>();
  private long receiverStartLsn;
  private long walLsn;
  private long receiverStartMillis;
  private String senderHost = "10.0.0.1";
  private long senderPort = 5432;
  private String clientAddress = "10.0.0.3";
  private Set<String> unpromotableNames = Set.of();
  private Set<String> guardedIds = Set.of();
  private List<UnlistedStandby> standbys = List.of();

  @Test
  void ignoresSenderThatOutlivesListedReceiver() {
    scanWithReceiver("receiver-1", "listed-1");
    scanWithFailure(Failure.UNREACHABLE, "listed-1");
    scanWithReceiver("receiver-2", "listed-1", "listed-2");

    assertThat(standbys).isEmpty();
  }

  @Test
  void recordsSenderOnlyOnceStartingInstanceHasAnswered() {
    scanWithFailure(Failure.STOPPED);
    scanWithFailure(Failure.STARTING, "unlisted");
    assertThat(standbys).isEmpty();

    scanWithReceiver("receiver", "unlisted", "listed");

    assertThat(listSenderIds()).containsExactly(Set.of("unlisted", "listed"));
  }

  @Test
  void recordsSenderWhoseNameStartingInstanceHasNotUsed() {
    scanWithReceiver("receiver", "listed");
    scanWithFailure(Failure.STARTING, "restarted");
    assertThat(standbys).isEmpty();
    senderSlotName = "other";

    scanWithFailure(Failure.STARTING, "unlisted");

    assertThat(listSenderIds()).containsExactly(Set.of("unlisted"));
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 2"})
  void keepsUnguardedRecordOnlyIfItOverlappedGuardedOne(boolean hasOverlap, int expectedCount) {
    scanWithFailure(Failure.STOPPED, "first");
    guardedIds = Set.of(standbys.getFirst().id());
    if (hasOverlap) {
      scanWithFailure(Failure.STOPPED, "first", "second");
    }
    scanWithFailure(Failure.STOPPED, "second");

    scanWithFailure(Failure.STOPPED);

    assertThat(standbys).hasSize(expectedCount).map(UnlistedStandby::id).containsAll(guardedIds);
  }

  @Test
  void namesAmbiguousSenderAfterDisconnectedRecord() {
    namesBySenderId.putAll(Map.of("first", "unlisted@host", "second", "unlisted@host"));
    scanWithFailure(Failure.STOPPED, "first");
    scanWithFailure(Failure.STOPPED);

    scanWithFailure(Failure.STARTING, "listed", "second");

    assertThat(standbys)
        .extracting(UnlistedStandby::name)
        .containsExactly("unlisted@host", "unlisted@host");
  }

  @Test
  void recordsSenderWhileListedHostStaysUnreachable() {
    scanWithFailure(Failure.UNREACHABLE);
    scanWithFailure(Failure.UNREACHABLE, "unlisted");

    assertThat(listSenderIds()).containsExactly(Set.of("unlisted"));
  }

  @Test
  void recordsSenderOfFirstScanUntilUnreachableHostClaimsIt() {
    scanWithFailure(Failure.UNREACHABLE, "sender");
    scanWithFailure(Failure.UNREACHABLE, "sender");
    assertThat(listSenderIds()).containsExactly(Set.of("sender"));

    scanWithReceiver("receiver", "sender");
    assertThat(standbys).isEmpty();
  }

  @Test
  void attributesEndedSenderByCount() {
    scanWithReceiver("receiver", "first", "second");
    scanWithFailure(Failure.STOPPED, "second");
    assertThat(listSenderIds()).containsExactly(Set.of("second"));

    scanWithReceiver("receiver-2", "third");
    assertThat(listSenderIds()).containsExactly(Set.of());
  }

  @Test
  void doesNotTakeUnreachableListedInstanceForDisconnectedStandby() {
    scanWithReceiver("receiver-1", "listed-1", "unlisted");
    scanWithReceiver("receiver-1", "listed-1");
    scanWithFailure(Failure.UNREACHABLE);

    scanWithFailure(Failure.UNREACHABLE, "listed-2");
    assertThat(listSenderIds()).contains(Set.of());

    scanWithReceiver("receiver-2", "listed-2");
    assertThat(listSenderIds()).containsExactly(Set.of());
  }

  @Test
  void recordsDisconnectionIfAnotherSenderAppearsInSameScan() {
    namesBySenderId.put("copy", "walreceiver@other");
    scanWithReceiver("receiver", "listed", "promoted");

    scanWithReceiver("receiver", "listed", "copy");

    assertThat(listSenderIds()).containsExactly(Set.of(), Set.of("copy"));
  }

  @Test
  void attributesEndedSenderOnlyOnceListedInstanceHasAnswered() {
    scanWithReceiver("receiver", "listed", "promoted");

    scanWithFailure(Failure.UNREACHABLE, "listed");
    assertThat(listSenderIds()).containsExactly(Set.of("listed", "promoted"));

    scanWithReceiver("receiver", "listed");
    assertThat(listSenderIds()).containsExactly(Set.of());
  }

  @Test
  void keepsOneDisconnectedRecordWhileStandbyReconnects() {
    scanWithFailure(Failure.STOPPED, "first");
    scanWithFailure(Failure.STOPPED, "second");
    scanWithFailure(Failure.STOPPED, "third");

    assertThat(listSenderIds()).containsExactly(Set.of(), Set.of("third"));
  }

  @Test
  void keepsDisconnectedRecordIfCopyConnectsWithListedInstance() {
    scanWithReceiver("receiver-1", "listed-1", "promoted");

    scanWithReceiver("receiver-2", "listed-2", "copy");

    assertThat(listSenderIds()).containsExactly(Set.of(), Set.of("listed-2", "copy"));
  }

  @Test
  void recordsCandidateUnlessEveryAmbiguousSenderIsUnpromotable() {
    unpromotableNames = Set.of("walreceiver@host");
    namesBySenderId.put("second", "walreceiver@other");

    scanWithReceiver("receiver", "first", "second");

    assertThat(standbys).extracting(UnlistedStandby::name).containsExactly("walreceiver@other");
  }

  @Test
  void recordsSenderWhoseStreamBeganElsewhereThanListedOne() {
    receiverStartLsn = 1;

    scanWithReceiver("cascaded", "unlisted");

    assertThat(listSenderIds()).containsExactly(Set.of("unlisted"));
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.0.2, 5432, 10.0.0.2,    200, 1", // In cascade.
    "10.0.0.2, 5432, 10.0.0.2, -60000, 1", // In cascade, after a restart of the primary.
    "10.0.0.2, 6432, 10.0.0.2,     -5, 0", // Through a proxy.
    "10.1.0.1, 5432, 10.1.0.3,     -5, 0", // Through another network.
    "primary,  5432, 10.0.0.3,  60000, 0", // Directly, before a step of the clock.
    "10.0.0.1, 5432, 10.1.0.3,  60000, 0"
  })
  void recordsSenderOnlyIfListedReceiverUsesAnotherServer(
      String host, long port, String address, long startMillis, int expectedCount) {
    senderHost = host;
    senderPort = port;
    clientAddress = address;
    receiverStartMillis = startMillis;

    scanWithReceiver("receiver", "sender");

    assertThat(standbys).hasSize(expectedCount);
  }

  @Test
  void recordsKnownSenderOnlyIfItIsAcknowledgedWithoutListedReceiver() {
    scanWithReceiver("direct", "orphan");
    scanWithReceiver("cascaded", "orphan", "unlisted");
    walLsn++;
    scanWithReceiver("cascaded", "orphan", "unlisted");
    scanWithFailure(Failure.STOPPED, "unlisted");
    assertThat(standbys).isEmpty();

    walLsn++;
    scanWithFailure(Failure.STOPPED, "unlisted");

    assertThat(listSenderIds()).containsExactly(Set.of("unlisted"));
  }

  private List<Set<String>> listSenderIds() {
    return standbys.stream().map(UnlistedStandby::senderIds).toList();
  }

  private void scanWithReceiver(String receiverId, String... senderIds) {
    var replica =
        new ReplicationStatus(
            1,
            "10.0.0.3",
            List.of(5432L),
            "",
            List.of(),
            new Receiver(
                receiverId,
                null,
                "",
                receiverStartLsn,
                senderPort,
                senderHost,
                "10.0.0.3",
                new StartTime(receiverStartMillis, receiverStartMillis)));
    applySnapshot(Map.of("primary-1", createPrimary(senderIds), "replica-1", replica), Map.of());
  }

  private void scanWithFailure(Failure failure, String... senderIds) {
    applySnapshot(Map.of("primary-1", createPrimary(senderIds)), Map.of("replica-1", failure));
  }

  private void applySnapshot(
      Map<String, ReplicationStatus> statuses, Map<String, Failure> failures) {
    standbys =
        matcher.matchStandbys(
            new StandbyRecords(standbys, unpromotableNames, ""),
            guardedIds,
            new ReplicationSnapshot(statuses, failures),
            0);
  }

  private ReplicationStatus createPrimary(String... senderIds) {
    return new ReplicationStatus(
        1,
        "10.0.0.1",
        List.of(5432L),
        "",
        Stream.of(senderIds)
            .map(
                id ->
                    new Sender(
                        id,
                        ClientKind.STANDBY,
                        namesBySenderId.getOrDefault(id, "walreceiver@host"),
                        "walreceiver",
                        senderSlotName,
                        0,
                        walLsn,
                        id.equals("orphan") ? 0 : walLsn,
                        clientAddress,
                        new StartTime(0, 0)))
            .toList(),
        null);
  }
}
