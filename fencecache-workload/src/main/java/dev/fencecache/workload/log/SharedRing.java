package dev.fencecache.workload.log;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.LockSupport;

/**
 * A ring of bytes in a memory-mapped file, from a load generator to the runner. The generator makes
 * no system call to log a request, and every record that it published survives its SIGKILL. A
 * restarted generator continues in the same ring. One producer and one consumer at a time.
 */
public final class SharedRing {
  public static final int CAPACITY_BYTES = 1 << 23;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int PRODUCED_COUNT_OFFSET = 0;
  private static final int CONSUMED_COUNT_OFFSET = 128;
  private static final int RESUME_TIME_OFFSET = 136;
  private static final int HEADER_BYTES = 256;

  private final ByteBuffer memory;

  /** Maps {@code file}. An empty file is an empty ring. */
  public SharedRing(Path file) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, HEADER_BYTES + CAPACITY_BYTES).load();
    }
  }

  /** Publishes all of {@code record} atomically, waiting while the ring is full. */
  public void publishRecord(ByteBuffer record) {
    int length = record.remaining();
    long producedCount = readHeader(PRODUCED_COUNT_OFFSET);
    while (producedCount + length - readHeader(CONSUMED_COUNT_OFFSET) > CAPACITY_BYTES) {
      LockSupport.parkNanos(1_000_000);
    }
    int offset = (int) (producedCount % CAPACITY_BYTES);
    int firstLength = Math.min(length, CAPACITY_BYTES - offset);
    memory.put(HEADER_BYTES + offset, record, record.position(), firstLength);
    memory.put(HEADER_BYTES, record, record.position() + firstLength, length - firstLength);
    LONG_VIEW.setRelease(memory, PRODUCED_COUNT_OFFSET, producedCount + length);
  }

  /** Moves every published byte to {@code destination}. */
  public void drainTo(FileChannel destination) throws IOException {
    long producedCount = readHeader(PRODUCED_COUNT_OFFSET);
    long consumedCount = readHeader(CONSUMED_COUNT_OFFSET);
    while (consumedCount < producedCount) {
      int offset = (int) (consumedCount % CAPACITY_BYTES);
      int length = (int) Math.min(producedCount - consumedCount, CAPACITY_BYTES - offset);
      consumedCount += destination.write(memory.slice(HEADER_BYTES + offset, length));
      LONG_VIEW.setRelease(memory, CONSUMED_COUNT_OFFSET, consumedCount);
    }
  }

  /**
   * Tells a paused producer when it is resumed. Unlike a message on a pipe, this is visible to the
   * first instruction that the producer runs afterwards.
   */
  public void setResumeMicros(long timeMicros) {
    LONG_VIEW.setRelease(memory, RESUME_TIME_OFFSET, timeMicros);
  }

  public long getResumeMicros() {
    return readHeader(RESUME_TIME_OFFSET);
  }

  private long readHeader(int offset) {
    return (long) LONG_VIEW.getAcquire(memory, offset);
  }
}
