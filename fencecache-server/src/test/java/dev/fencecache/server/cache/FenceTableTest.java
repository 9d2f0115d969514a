package dev.fencecache.server.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FenceTableTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 64})
  void keepsFenceBetweenLastWriteAndOldestRetainedPosition(int capacity) {
    var memory = MemoryAllocator.HEAP.allocateMemory(FenceTable.computeMemoryBytes(capacity));
    var table = new FenceTable(memory, capacity, new Metrics());
    var random = new SplittableRandom(capacity);
    // The hashes fall into two slots.
    long[] keyHashes = random.longs(40).map(hash -> hash >>> 11).toArray();
    long[] lastWrites = new long[keyHashes.length];

    for (long position = 1; position <= 2000; position++) {
      int writtenIndex = random.nextInt(keyHashes.length);
      table.raiseFence(keyHashes[writtenIndex], position);
      lastWrites[writtenIndex] = position;

      assertThat(table.getFenceCount()).isBetween(1, capacity);
      for (int index = 0; index < keyHashes.length; index++) {
        assertThat(table.getFence(keyHashes[index]))
            .isBetween(lastWrites[index], Math.max(lastWrites[index], position - capacity));
      }
    }
  }
}
