package dev.fencecache.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.ControlMessage.ProbeReply;
import dev.fencecache.core.message.ControlMessage.ProbeRequest;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.StreamMessage.SlotHeartbeat;
import dev.fencecache.core.message.StreamMessage.StreamBatch;
import dev.fencecache.core.message.StreamMessage.Subscribe;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.server.origin.OriginCluster;
import dev.fencecache.server.origin.RecordingPeer;
import dev.fencecache.simulatedruntime.LinkBehavior;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.ArrayList;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayTest {
  private final OriginCluster cluster = new OriginCluster(PositionModel.EXACT);

  @Test
  void sendsOnlySubscribedSlotsInFewBatchesWithHeartbeats() {
    cluster.startRelays();
    Key key = Key.of("row:0");
    RecordingPeer subscriber = subscribe("relay-1", SlotSet.of(key.getSlot()));
    long countReadCount = cluster.getCount("primary-1", "slot_count_reads_total");

    for (int index = 0; index < 800; index++) {
      cluster.commitRow("row:" + index % 2);
      cluster.runMillis(1);
    }
    cluster.runMillis(200);

    assertThat(subscriber.getRecords()).hasSize(400).allMatch(record -> record.key().equals(key));
    assertThat(subscriber.getMessages(StreamBatch.class)).hasSizeBetween(20, 41);
    assertThat(subscriber.getMessages(SlotHeartbeat.class).getLast().counts().counts())
        .containsExactly(400);
    assertThat(cluster.getCount("primary-1", "slot_count_reads_total") - countReadCount)
        .isBetween(9L, 10L);
  }

  @Test
  void selectsSlotsOfLargeBacklogInPositionOrder() {
    commitRows(10_000);
    cluster.startRelays();
    SlotSet slots = SlotSet.select(slot -> slot % 7 == 0);

    assertThat(subscribe("relay-1", slots).getRecords())
        .isEqualTo(
            cluster.group.getHistory().findWrites(0, 10_000).stream()
                .map(CommittedWrite::toRecord)
                .filter(record -> slots.contains(record.key().getSlot()))
                .toList());
  }

  @Test
  void replaysOneMinuteToNewSubscriberAndReportsTruncation() {
    cluster.startRelays();
    LogPosition start = cluster.group.getHead();
    cluster.commitRow("evicted");
    cluster.runMillis(10_000);
    cluster.commitRow("retained");
    cluster.runMillis(15_000);
    cluster.commitRow("replayed");
    cluster.runMillis(55_000);

    RecordingPeer subscriber = subscribe("relay-1", SlotSet.ALL);
    subscriber.send(new Subscribe(2, SlotSet.ALL, start, false));
    cluster.runMillis(50);

    assertThat(subscriber.getRecords())
        .extracting(OutboxRecord::key)
        .containsExactly(Key.of("replayed"));
    assertThat(subscriber.getErrorCodes()).containsExactly(ErrorCode.TRUNCATED);
  }

  @Test
  void movesStreamToAnotherOriginThatAnswersProbesOnlyOnceItStopsAdvancing() {
    cluster.startRelay("relay-1", RelaySettings.DEFAULTS);
    RecordingPeer subscriber = subscribe("relay-1", SlotSet.ALL);
    var otherOriginMessages = new ArrayList<Message>();
    cluster.network.findProcess("primary-2").kill();
    cluster
        .network
        .startProcess("primary-2")
        .listen(
            (connection, message) -> {
              otherOriginMessages.add(message);
              if (message instanceof ProbeRequest) {
                connection.send(new ProbeReply(message.callId(), cluster.group.getHead()));
              }
            });
    cluster.network.setLinkBehavior(
        new LinkBehavior() {
          @Override
          public int drawDeliveryCount(String senderId, String receiverId, Message message) {
            return senderId.equals("primary-1") && message instanceof ProbeReply ? 0 : 1;
          }
        });

    for (int step = 0; step < 50; step++) {
      commitRows(1);
      cluster.runMillis(100);
    }
    assertThat(cluster.getCount("relay-1", "primary_changes_total")).isEqualTo(2);
    assertThat(subscriber.getRecords()).hasSize(50);
    assertThat(otherOriginMessages).noneMatch(Subscribe.class::isInstance);

    cluster.runMillis(600);
    assertThat(otherOriginMessages).anyMatch(Subscribe.class::isInstance);
  }

  @Test
  void retainsNoMoreThanItsMemoryLimit() {
    cluster.startRelay("relay-1", RelaySettings.DEFAULTS.withMaxRetainedBytes(10_000));
    for (int step = 0; step < 100; step++) {
      commitRows(20);
      cluster.runMillis(20);
    }

    RecordingPeer subscriber = subscribe("relay-1", SlotSet.ALL);

    assertThat(subscriber.getRecords()).hasSizeBetween(100, 10_000 / 27);
    assertThat(subscriber.getRecords().getLast().position()).isEqualTo(2000);
  }

  @Test
  void slowSubscriberDelaysNoOtherAndLosesNothing() {
    cluster.startRelays();
    SimulatedProcess slowProcess = cluster.network.startProcess("cache-1");
    var slow =
        new RecordingPeer(slowProcess, cluster.membership.findMember("relay-1").orElseThrow());
    slow.send(new Subscribe(1, SlotSet.ALL, null, false));
    RecordingPeer fast = subscribe("relay-1", SlotSet.ALL);
    slowProcess.pause();
    for (int step = 0; step < 600; step++) {
      commitRows(1);
      cluster.runMillis(40);
      assertThat(fast.getRecords()).hasSize(step + 1);
    }

    slowProcess.resume();
    cluster.runMillis(50);

    assertThat(slow.getRecords()).isEqualTo(fast.getRecords());
    assertThat(slow.getMessages(Message.class)).hasSizeLessThan(300);
  }

  @Test
  void throttleLimitsTheWholePipelineAcrossFailoverAndRelayRestart() {
    cluster.startRelays();
    cluster
        .membership
        .getMembers(Role.PRIMARY_GROUP)
        .forEach(
            member ->
                cluster
                    .network
                    .findProcess(member.id())
                    .setFaults(new InjectedFaults(Set.of(), 0, 0, 0, 500)));
    RecordingPeer auditor = cluster.connectPeer("primary-1");
    auditor.send(new Subscribe(1, SlotSet.ALL, null, true));
    commitRows(5000);
    RecordingPeer subscriber = subscribe("relay-1", SlotSet.ALL);
    cluster.runMillis(1950);
    assertThat(auditor.getRecords()).hasSize(5000);
    assertThat(subscriber.getRecords()).hasSizeBetween(900, 1030);

    cluster.network.findProcess("primary-1").kill();
    cluster.network.findProcess("relay-2").kill();
    cluster.group.setPrimaryId("primary-2");
    cluster.startRelay("relay-2", RelaySettings.DEFAULTS);
    cluster.runMillis(1750);

    assertThat(subscribe("relay-2", SlotSet.ALL).getRecords()).hasSizeBetween(1800, 2060);
    assertThat(subscriber.getRecords()).hasSizeBetween(1800, 2060);
    cluster.network.findProcess("primary-2").setFaults(InjectedFaults.NONE);
    cluster.runMillis(100);
    assertThat(subscriber.getRecords()).isEqualTo(auditor.getRecords());
  }

  @Test
  void leavesDeposedPrimaryThatStillSendsIdleBatches() {
    cluster.startRelays();
    RecordingPeer subscriber = subscribe("relay-1", SlotSet.ALL);

    cluster.databases.get("primary-1").setIsolated(true);
    cluster.group.setPrimaryId("primary-3");
    commitRows(3);
    cluster.runMillis(500);

    assertThat(subscriber.getRecords()).hasSize(3);
  }

  @Test
  void endsSubscriptionsWhenTheHistoryChanges() {
    cluster.startRelays();
    commitRows(3);
    RecordingPeer subscriber = subscribe("relay-1", SlotSet.ALL);

    cluster.group.forkHistory(1);
    cluster.commitRow("after-fork");
    cluster.runMillis(500);

    assertThat(subscriber.getErrorCodes()).containsExactly(ErrorCode.HISTORY_MISMATCH);
    assertThat(subscribe("relay-1", SlotSet.ALL).getRecords())
        .containsExactly(new OutboxRecord(2, Key.of("after-fork"), 1));
  }

  private RecordingPeer subscribe(String relayId, SlotSet slots) {
    RecordingPeer peer = cluster.connectPeer(relayId);
    peer.send(new Subscribe(1, slots, null, false, true));
    cluster.runMillis(50);
    return peer;
  }

  private void commitRows(int rowCount) {
    IntStream.range(0, rowCount).forEach(index -> cluster.commitRow("row:" + index));
  }
}
