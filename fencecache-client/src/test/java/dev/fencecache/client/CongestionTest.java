package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.CacheMessage;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CongestionTest {
  private static final int KEY_COUNT = 2000;

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void divertsReadsOnlyWhileTheOwnerIsSlowerThanOtherNodes() {
    IntStream.rangeClosed(6, 30).forEach(number -> cluster.addNode("cache-" + number, Role.CACHE));
    FenceCacheClient client = cluster.startClient();
    FakeNode node = cluster.getNode("cache-3");
    readAllKeys(client, node);
    int normalCount = readAllKeys(client, node);

    node.replyDelay = Duration.ofMillis(5);
    readAllKeys(client, node);
    assertThat(readAllKeys(client, node)).isZero();

    node.replyDelay = Duration.ZERO;
    readAllKeys(client, node);
    assertThat(readAllKeys(client, node)).isEqualTo(normalCount);
  }

  /** Returns how many of the reads went to {@code node}. */
  private int readAllKeys(FenceCacheClient client, FakeNode node) {
    int previousCount = node.listReceived(CacheMessage.Get.class).size();
    IntStream.range(0, KEY_COUNT).forEach(index -> cluster.readText(client, "key:" + index));
    return node.listReceived(CacheMessage.Get.class).size() - previousCount;
  }
}
