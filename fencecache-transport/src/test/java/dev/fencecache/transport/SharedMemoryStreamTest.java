package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.codec.MalformedMessageException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SharedMemoryStreamTest {
  private final ByteBuffer memory = ByteBuffer.allocateDirect(SharedMemoryStream.MEMORY_BYTES);
  private int writerWakeupCount;
  private int readerWakeupCount;
  private final SharedMemoryStream writer =
      new SharedMemoryStream(memory, true, () -> readerWakeupCount++);
  private final SharedMemoryStream reader =
      new SharedMemoryStream(memory, false, () -> writerWakeupCount++);
  private final ByteBuf received = Unpooled.buffer(1 << 20);

  @Test
  void keepsTheOrderOfBytesWhileTheRingAndItsCountsWrapAround() {
    var random = new Random(1);
    var expected = new byte[received.capacity() - 1];
    random.nextBytes(expected);
    for (long byteCount = 0; byteCount < 5L << 30; byteCount += expected.length) {
      ByteBuf source = Unpooled.wrappedBuffer(expected).writerIndex(0);
      received.clear();
      while (received.writerIndex() < expected.length) {
        writer.writeBytes(
            source.writerIndex(
                Math.min(expected.length, source.writerIndex() + random.nextInt(200_000))));
        reader.readBytes(received, random.nextInt(200_000));
      }
      assertThat(received.nioBuffer().mismatch(ByteBuffer.wrap(expected))).isEqualTo(-1);
    }
  }

  @Test
  void wakesTheReaderOncePerRequest() {
    writeZeros(1);
    assertThat(readerWakeupCount).isZero();

    reader.requestWakeup();
    writeZeros(1);
    writeZeros(1);
    assertThat(readerWakeupCount).isOne();

    reader.requestWakeup();
    reader.cancelWakeup();
    writeZeros(1);
    assertThat(readerWakeupCount).isOne();
  }

  @Test
  void wakesTheWriterOnlyAfterTheRingWasFull() {
    writeZeros(10);
    reader.readBytes(received, 10);
    assertThat(writerWakeupCount).isZero();

    assertThat(writeZeros(SharedMemoryStream.MEMORY_BYTES)).isFalse();
    reader.readBytes(received, 10);
    reader.readBytes(received, 10);
    assertThat(writerWakeupCount).isOne();
  }

  @Test
  void rejectsImpossibleCountsOfThePeer() {
    for (int offset = 0; offset < SharedMemoryStream.HEADER_BYTES; offset += Integer.BYTES) {
      memory.putInt(offset, SharedMemoryStream.MEMORY_BYTES);
    }

    assertThatThrownBy(() -> reader.readBytes(received, 10))
        .isInstanceOf(MalformedMessageException.class);
    assertThat(reader.writeBytes(Unpooled.wrappedBuffer(new byte[1]))).isFalse();
  }

  private boolean writeZeros(int byteCount) {
    return writer.writeBytes(Unpooled.wrappedBuffer(new byte[byteCount]));
  }
}
