package dev.fencecache.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.link.StreamListener;
import dev.fencecache.core.link.StreamSubscriber;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.server.origin.OriginCluster;
import dev.fencecache.simulatedruntime.LinkBehavior;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StreamSubscriberTest implements StreamListener {
  private final OriginCluster cluster = new OriginCluster(PositionModel.EXACT);
  private final List<Long> streamStarts = new ArrayList<>();
  private final List<Long> recordPositions = new ArrayList<>();
  private final Map<String, Relay> relays = new HashMap<>();
  private long position;

  enum SourceFault {
    KILLED,
    PAUSED,
    CUT_FROM_SUBSCRIBER,
    CUT_FROM_PRIMARY,
    DRAINED
  }

  @ParameterizedTest
  @EnumSource(SourceFault.class)
  void resumesFromAnotherRelayWithoutLosingRecords(SourceFault fault) {
    String sourceId = startSubscriber(RelaySettings.DEFAULTS);

    switch (fault) {
      case KILLED -> cluster.network.findProcess(sourceId).kill();
      case PAUSED -> cluster.network.findProcess(sourceId).pause();
      case CUT_FROM_SUBSCRIBER -> cluster.blockPeer(sourceId, "client-1");
      case CUT_FROM_PRIMARY -> cluster.blockPeer("primary-1", sourceId);
      case DRAINED -> relays.get(sourceId).drain(() -> {});
    }
    commitRowsSlowly(30);

    assertThat(streamStarts).containsExactly(0L);
    assertThat(recordPositions).isEqualTo(LongStream.rangeClosed(1, 30).boxed().toList());
  }

  @Test
  void deliversEachRecordOnceWhenBatchesAreLostAndDuplicated() {
    startSubscriber(RelaySettings.DEFAULTS);
    var random = new SplittableRandom(1);
    cluster.network.setLinkBehavior(
        new LinkBehavior() {
          @Override
          public int drawDeliveryCount(String senderId, String receiverId, Message message) {
            return message instanceof StreamMessage.StreamBatch ? random.nextInt(3) : 1;
          }
        });

    commitRowsSlowly(100);
    cluster.runMillis(5000);

    assertThat(recordPositions).isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
    assertThat(cluster.getCount("client-1", "stream_gaps_total")).isPositive();
  }

  @Test
  void startsNewStreamWhenNoRelayRetainsItsPosition() {
    startSubscriber(RelaySettings.DEFAULTS.withMaxRetainedBytes(1));
    cluster.client.pause();
    commitRowsSlowly(500);

    cluster.client.resume();
    cluster.runMillis(500);

    assertThat(streamStarts).containsExactly(0L, 499L);
    assertThat(position).isEqualTo(500);
  }

  @Test
  void continuesOnOldConnectionIfOnlySourceIsSilentAndAnswersNoNewOne() {
    Member source = cluster.membership.getMembers(Role.RELAY).getFirst();
    cluster.startRelay(source.id(), RelaySettings.DEFAULTS);
    long historyId = cluster.group.getHead().historyId();
    new StreamSubscriber(cluster.client, List.of(source), historyId, SlotSet.ALL, this);
    cluster.runMillis(500);
    cluster.network.setLinkBehavior(
        new LinkBehavior() {
          @Override
          public int drawDeliveryCount(String senderId, String receiverId, Message message) {
            return senderId.equals("client-1") && message instanceof StreamMessage.Subscribe
                ? 0
                : 1;
          }
        });

    cluster.network.findProcess(source.id()).pause();
    commitRowsSlowly(50);
    cluster.network.findProcess(source.id()).resume();
    commitRowsSlowly(10);
    cluster.runMillis(200);

    assertThat(cluster.getCount("client-1", "stream_failovers_total", "reason", "silent"))
        .isPositive();
    assertThat(recordPositions).isEqualTo(LongStream.rangeClosed(1, 60).boxed().toList());
  }

  @Override
  public void onStreamStart(long start) {
    streamStarts.add(start);
    position = start;
  }

  @Override
  public void onBatch(OutboxBatch batch) {
    assertThat(batch.after()).isEqualTo(position);
    position = batch.completeThrough();
    batch.records().forEach(record -> recordPositions.add(record.position()));
  }

  @Override
  public void onHistoryMismatch() {
    throw new AssertionError("unexpected history mismatch");
  }

  /** Returns the id of the relay that the subscriber chose. */
  private String startSubscriber(RelaySettings settings) {
    List<Member> sources = cluster.membership.getMembers(Role.RELAY);
    sources.forEach(source -> relays.put(source.id(), cluster.startRelay(source.id(), settings)));
    long historyId = cluster.group.getHead().historyId();
    new StreamSubscriber(cluster.client, sources.subList(0, 1), historyId, SlotSet.ALL, this)
        .setSources(sources);
    cluster.runMillis(100);
    return sources.getFirst().id();
  }

  private void commitRowsSlowly(int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      cluster.commitRow("row:" + index);
      cluster.runMillis(60);
    }
  }
}
