package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeValueTest {
  private static final String LARGE_VALUE = "v".repeat(100_000);

  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();
  private final FakeNode owner = cluster.getOwner("a", 0);
  private Connection mainConnection;

  @BeforeEach
  void replaceSmallValueWithLargeOne() {
    cluster.readText(client, "a");
    mainConnection = getLastConnection(CacheMessage.Get.class);
    cluster.commitText(cluster.startClient(), "a", LARGE_VALUE);
    cluster.advanceMillis(100);
    owner.receivedMessages.clear();
  }

  @Test
  void readsLargeValueOnSecondConnectionAndIsRedirectedOnlyOnce() {
    assertThat(cluster.readText(client, "a")).isEqualTo(LARGE_VALUE);
    assertThat(cluster.readText(client, "a")).isEqualTo(LARGE_VALUE);

    Connection second = getLastConnection(CacheMessage.Get.class);
    assertThat(second).isNotSameAs(mainConnection);
    assertThat(listConnections(CacheMessage.Get.class))
        .containsExactly(mainConnection, second, second);
  }

  @Test
  void returnsToMainConnectionAfterValueShrinks() {
    cluster.readText(client, "a");
    cluster.commitText(client, "a", "small");
    cluster.advanceMillis(100);
    cluster.readText(client, "a");

    assertThat(cluster.readText(client, "a")).isEqualTo("small");
    assertThat(getLastConnection(CacheMessage.Get.class)).isSameAs(mainConnection);
  }

  @Test
  void sendsLargeFillAndReplacementOnSecondConnection() {
    owner.entries.clear();
    cluster.readText(client, "a");
    cluster.commitText(client, "a", LARGE_VALUE);
    cluster.advanceMillis(100);

    assertThat(getLastConnection(CacheMessage.Fill.class))
        .isSameAs(getLastConnection(CacheMessage.Replace.class))
        .isNotSameAs(mainConnection);
  }

  @Test
  void usesOtherCopyAndThenMainConnectionWhenSecondConnectionCloses() {
    cluster.readText(client, "a");
    var interruptedRead = client.getAsync("a");
    getLastConnection(CacheMessage.Get.class).close();

    assertThat(cluster.measureLatency(interruptedRead)).isLessThan(Duration.ofMillis(3));
    assertThat(interruptedRead.join().decode(Codec.UTF_8)).isEqualTo(LARGE_VALUE);
    assertThat(cluster.readText(client, "a")).isEqualTo(LARGE_VALUE);
    assertThat(getLastConnection(CacheMessage.Get.class)).isSameAs(mainConnection);
  }

  @Test
  void replacesSilentSecondConnection() {
    cluster.readText(client, "a");
    Connection silent = getLastConnection(CacheMessage.Get.class);
    owner.replyFilter = reply -> reply instanceof CacheMessage.Hit ? null : reply;
    assertThat(cluster.readText(client, "a")).isEqualTo(LARGE_VALUE);
    cluster.advanceMillis(7000);

    assertThat(cluster.readText(client, "a")).isEqualTo(LARGE_VALUE);
    assertThat(getLastConnection(CacheMessage.Get.class)).isNotIn(silent, mainConnection);
  }

  private Connection getLastConnection(Class<? extends Message> type) {
    List<Connection> connections = listConnections(type);
    return connections.get(connections.size() - 1);
  }

  private List<Connection> listConnections(Class<? extends Message> type) {
    return owner.listReceived(type).stream().map(owner.connectionsByMessage::get).toList();
  }
}
