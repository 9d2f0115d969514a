package dev.fencecache.server.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 64})
  void listsTheRetainedFencesOfEachSlotOldestFirst(int capacity) {
    var memory = MemoryAllocator.HEAP.allocateMemory(FenceTable.computeMemoryBytes(capacity));
    var table = new FenceTable(memory, capacity, new Metrics());
    var random = new SplittableRandom(capacity);
    // The hashes fall into four slots.
    long[] keyHashes = random.longs(40).map(hash -> hash >>> 10).toArray();
    var expected = new ArrayList<CacheMessage.Fence>();

    for (long position = 1; position <= 2000; position++) {
      var added = new CacheMessage.Fence(keyHashes[random.nextInt(keyHashes.length)], position);
      table.raiseFence(added.keyHash(), position);
      expected.removeIf(
          fence ->
              fence.keyHash() == added.keyHash()
                  || fence.position() <= added.position() - capacity);
      expected.add(added);

      expected.sort(Comparator.comparingInt(fence -> Key.computeSlot(fence.keyHash())));
      assertThat(IntStream.range(0, 5).mapToObj(table::listFences).flatMap(List::stream))
          .isEqualTo(expected);
    }
  }
}
