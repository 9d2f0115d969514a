package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts while the restarted node of key "a" has copied no slot. */
class SlowStartTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();
  private FakeNode restarted;
  private SlotSet servedSlots = SlotSet.of();
  private boolean dropsHits;

  @BeforeEach
  void restartNode() {
    String ownerId = cluster.getOwner("a", 0).process.getNodeId();
    cluster.getNode(ownerId).process.kill();
    restarted = new FakeNode(cluster, ownerId);
    restarted.replyFilter =
        reply -> {
          if (reply instanceof ControlMessage.Pong) {
            return new ControlMessage.RefillProgress(reply.callId(), servedSlots);
          }
          return dropsHits && reply instanceof CacheMessage.Hit ? null : reply;
        };
    cluster.advanceMillis(1000);
    cluster.commitText(client, "a", "new");
  }

  @Test
  void sendsWritesButNoReadsOfASlotThatIsNotCopied() {
    servedSlots = SlotSet.select(slot -> slot != Key.of("a").getSlot());
    cluster.advanceMillis(300);

    assertThat(countReceivedReads(320)).isZero();
    assertThat(restarted.listReceived(CacheMessage.class))
        .singleElement()
        .isInstanceOf(CacheMessage.Replace.class);
  }

  @Test
  void raisesTheShareOfReadsFromTheFirstCopiedSlot() {
    servedSlots = SlotSet.of(Key.of("a").getSlot());
    cluster.advanceMillis(300);
    assertThat(countReceivedReads(1)).isOne();
    assertThat(countReceivedReads(320)).isEqualTo(10);

    restarted.replyFilter = reply -> reply;
    cluster.advanceMillis(45_000);
    assertThat(countReceivedReads(320)).isBetween(155, 165);

    cluster.advanceMillis(46_000);
    assertThat(countReceivedReads(320)).isEqualTo(320);
  }

  @Test
  void sendsFewerReadsToACopyingNodeThatAnswersThemLate() {
    servedSlots = SlotSet.ALL;
    dropsHits = true;

    int receivedCount = 0;
    for (int round = 0; round < 10; round++) {
      cluster.advanceMillis(300);
      receivedCount += countReceivedReads(50);
    }

    // Of 16 reads, the node loses 1, 2, 4 and 8.
    assertThat(receivedCount).isEqualTo(4);
  }

  @Test
  void asksOnlyForHitsWhileTheNodeMayLackDeletes() {
    servedSlots = SlotSet.ALL;
    cluster.advanceMillis(300);
    assertThat(receiveRead().hitOnly()).isTrue();

    restarted.replyFilter = reply -> reply;
    cluster.advanceMillis(300);
    assertThat(receiveRead().hitOnly()).isTrue();

    cluster.advanceMillis(2000);
    assertThat(receiveRead().hitOnly()).isFalse();
  }

  @Test
  void findsTheOnlyRestartedNodeBeforeItsUsualBackoffEnds() {
    restarted.process.kill();
    var successor = new FakeNode(cluster, restarted.process.getNodeId());
    cluster.advanceMillis(200);

    assertThat(successor.listReceived(ControlMessage.Ping.class)).isNotEmpty();
  }

  private CacheMessage.Get receiveRead() {
    assertThat(countReceivedReads(32)).isPositive();
    List<CacheMessage.Get> reads = restarted.listReceived(CacheMessage.Get.class);
    return reads.get(reads.size() - 1);
  }

  private int countReceivedReads(int readCount) {
    int oldCount = restarted.listReceived(CacheMessage.Get.class).size();
    for (int index = 0; index < readCount; index++) {
      assertThat(cluster.readText(client, "a")).isEqualTo("new");
    }
    return restarted.listReceived(CacheMessage.Get.class).size() - oldCount;
  }
}
