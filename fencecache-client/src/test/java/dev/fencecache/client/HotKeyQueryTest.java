package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotKeyQueryTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();

  @Test
  void waitsForEveryNodeWhileRepliesKeepArriving() {
    serveHotKey("cache-3", "a", Duration.ofMillis(400));
    serveHotKey("cache-4", "b", Duration.ofMillis(800));

    var keys = client.getEngine().listHotKeys();

    assertThat(cluster.measureLatency(keys)).isLessThan(Duration.ofMillis(810));
    assertThat(keys.join()).containsExactly(Key.of("a"), Key.of("b"));
  }

  @Test
  void stopsWaitingForPausedNode() {
    serveHotKey("cache-3", "a", Duration.ZERO);
    cluster.getNode("cache-4").process.pause();

    var keys = client.getEngine().listHotKeys();

    assertThat(cluster.measureLatency(keys)).isLessThan(Duration.ofMillis(510));
    assertThat(keys.join()).containsExactly(Key.of("a"));
  }

  private void serveHotKey(String nodeId, String keyText, Duration replyDelay) {
    Key key = Key.of(keyText);
    var entry =
        new FeedMessage.HotEntry(
            key,
            cluster.database.readRow(key, cluster.database.position),
            1,
            FeedMessage.Demand.NONE);
    FakeNode node = cluster.getNode(nodeId);
    node.replyDelay = replyDelay;
    node.replyFilter =
        reply ->
            reply instanceof FeedMessage.HotEntries page
                ? new FeedMessage.HotEntries(
                    page.callId(), page.historyId(), page.endSlot(), List.of(entry))
                : reply;
  }
}
