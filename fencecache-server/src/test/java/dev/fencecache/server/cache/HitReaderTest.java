package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HitReaderTest {
  private final CacheFixture fixture = new CacheFixture(1);
  private final CacheFixture.Node node =
      fixture.startNode(1, CacheFixture.SETTINGS.withLoopCount(2)).waitUntilReady();
  private final long historyId = fixture.upstream.historyId;
  private final RecordingConnection connection = new RecordingConnection();
  private long position;

  @BeforeEach
  void fillEntry() {
    position = fixture.upstream.commitWrite(KEY, "value").position();
    fixture.deliverStream();
    node.fillLease(node.sendGet(KEY, position), KEY, position);
  }

  @Test
  void servesABatchUpToItsFirstMiss() {
    var hit = new CacheMessage.Get(1, KEY, historyId, position);
    var miss = new CacheMessage.Get(2, CacheFixture.SAME_SLOT_KEYS.getFirst(), historyId, position);

    assertThat(serveReads(hit, miss, hit)).containsExactly(miss, hit);
    assertThat(connection.getValue()).isEqualTo("value");
    assertThat(node.getCount("reads_total", "result", "hit")).isEqualTo(1);
  }

  @Test
  void leavesAReadOfAnotherHistoryOrAboveTheProvenPosition() {
    assertThat(serveReads(new CacheMessage.Get(1, KEY, historyId + 1, position))).hasSize(1);
    assertThat(serveReads(new CacheMessage.Get(1, KEY, historyId, position + 1))).hasSize(1);
    assertThat(connection.isWaiting()).isTrue();
  }

  @Test
  void withholdsOnlyAValueAboveMaxValueBytes() {
    assertThat(node.sendMessage(createLimitedGet("value".length())).getValue()).isEqualTo("value");
    assertThat(node.sendMessage(createLimitedGet("value".length() - 1)).getReply(Message.class))
        .isEqualTo(new CacheMessage.LargeValue(1, 0));
  }

  private CacheMessage.Get createLimitedGet(int maxValueBytes) {
    return new CacheMessage.Get(1, KEY, historyId, position, maxValueBytes, /* hitOnly= */ false);
  }

  private Queue<Message> serveReads(Message... messages) {
    var batch = new ArrayDeque<>(List.of(messages));
    node.cache.serveReads(1, connection, batch);
    return batch;
  }
}
