package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.ControlMessage;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendQueueTest extends TransportFixture {
  private static final long MAX_UNCOUNTED_BYTES = 16 * 1024;

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsTheMemoryOfAPartlyWrittenHit(boolean followsMessage) {
    var queue = new SendQueue(startRuntime("cache-1", settings), settings.codec(), allocator);
    var channel = new EmbeddedChannel();
    if (followsMessage) {
      queue.addMessage(new ControlMessage.Ping(1));
    }
    var storage = ByteBuffer.allocate(Limits.MAX_VALUE_BYTES);
    queue.addHit(new BorrowedHit(1, 2, 3, 4, 5, storage, 0, storage.capacity()));

    int turnCount = 0;
    for (; queue.getByteCount() > 0; turnCount++) {
      assertThat(allocator.metric().usedDirectMemory())
          .isBetween(queue.getByteCount(), queue.getByteCount() + MAX_UNCOUNTED_BYTES);
      queue.writeDueFrames(channel);
      channel.releaseOutbound();
    }

    assertThat(turnCount).isEqualTo(10);
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }
}
