package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts while the owner of its keys has just restarted and copied no slot. */
class WarmUpTest {
  private static final String NODE_ID = "cache-3";
  private static final int KEY_COUNT = 640;

  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();
  private final SlotSet ownedSlots = Placement.of(cluster.membership).findOwnedSlots(NODE_ID);
  private final List<String> keys =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "key:" + index)
          .filter(key -> ownedSlots.contains(Key.of(key).getSlot()))
          .limit(KEY_COUNT)
          .toList();
  private FakeNode node;
  private SlotSet copiedSlots = SlotSet.of();
  private long startedAtNanos;

  @BeforeEach
  void restartNode() {
    cluster.getNode(NODE_ID).process.kill();
    node = new FakeNode(cluster, NODE_ID);
    startedAtNanos = cluster.network.getNowNanos();
    node.replyFilter =
        reply -> reply instanceof ControlMessage.Pong ? createStatus(reply.callId()) : reply;
    cluster.advanceMillis(1000);
  }

  @Test
  void sendsWritesButNeitherReadsNorPingsWhileNoSlotIsCopied() {
    Connection connection = findMainConnection();
    for (int round = 0; round < 8; round++) {
      assertThat(listReceivedReads()).isEmpty();
    }

    assertThat(node.listReceived(ControlMessage.Ping.class))
        .filteredOn(ping -> node.connectionsByMessage.get(ping).equals(connection))
        .hasSize(1);
  }

  @Test
  void sendsNoReadsOfTheOnlySlotThatIsNotCopied() {
    publishStatus(SlotSet.ALL);
    int missingSlot = listReceivedReads().get(0).key().getSlot();

    publishStatus(SlotSet.select(slot -> slot != missingSlot));

    assertThat(listReceivedReads())
        .isNotEmpty()
        .noneMatch(get -> get.key().getSlot() == missingSlot);
  }

  @Test
  void answersEveryReadWhileACopyingNodeAnswersOnlyPings() {
    keys.forEach(key -> cluster.commitText(client, key, "new"));
    publishStatus(SlotSet.ALL);
    node.replyFilter =
        reply -> reply instanceof ControlMessage.Pong ? createStatus(reply.callId()) : null;

    assertThat(keys).map(key -> cluster.readText(client, key)).containsOnly("new");
    assertThat(node.listReceived(CacheMessage.Get.class)).hasSizeBetween(1, 30);
  }

  @Test
  void raisesTheShareOfKeysWithTheUptime() {
    publishStatus(SlotSet.ALL);
    assertThat(listReceivedReads()).hasSizeBetween(10, 30);

    publishStatus(null);
    cluster.advanceMillis(43_000);
    assertThat(listReceivedReads()).hasSizeBetween(280, 360);

    cluster.advanceMillis(46_000);
    assertThat(listReceivedReads()).hasSize(KEY_COUNT);
  }

  @Test
  void returnsAllReadsToAWarmNodeAfterAReconnection() {
    publishStatus(null);
    cluster.advanceMillis(90_000);

    findMainConnection().close();
    cluster.advanceMillis(600);

    assertThat(listReceivedReads()).hasSize(KEY_COUNT).noneMatch(CacheMessage.Get::hitOnly);
  }

  @Test
  void asksOnlyForHitsWhileTheNodeMayLackDeletes() {
    publishStatus(SlotSet.ALL);
    assertThat(listReceivedReads()).isNotEmpty().allMatch(CacheMessage.Get::hitOnly);

    publishStatus(null);
    assertThat(listReceivedReads()).isNotEmpty().allMatch(CacheMessage.Get::hitOnly);

    cluster.advanceMillis(2000);
    assertThat(listReceivedReads()).isNotEmpty().noneMatch(CacheMessage.Get::hitOnly);
  }

  private Message createStatus(long callId) {
    return new ControlMessage.CacheStatus(
        callId, (cluster.network.getNowNanos() - startedAtNanos) / 1_000_000, copiedSlots);
  }

  private void publishStatus(SlotSet slots) {
    copiedSlots = slots;
    findMainConnection().send(createStatus(0));
    cluster.advanceMillis(1);
  }

  private Connection findMainConnection() {
    cluster.commitText(client, keys.get(0), "new");
    cluster.advanceMillis(110);
    List<CacheMessage.Replace> writes = node.listReceived(CacheMessage.Replace.class);
    return node.connectionsByMessage.get(writes.get(writes.size() - 1));
  }

  /** Reads every key, and returns the requests that reached the restarted node. */
  private List<CacheMessage.Get> listReceivedReads() {
    node.receivedMessages.removeIf(CacheMessage.Get.class::isInstance);
    keys.forEach(key -> cluster.readText(client, key));
    return node.listReceived(CacheMessage.Get.class);
  }
}
