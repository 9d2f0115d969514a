package dev.fencecache.server.cache.entries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.metrics.Metrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryStoreTest {
  private static final List<Key> FOUR_SLOT_KEYS =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(EntryStoreTest::createKey)
          .filter(key -> key.getSlot() < 4)
          .limit(400)
          .toList();

  private final Metrics metrics = new Metrics();
  private final SplittableRandom random = new SplittableRandom(1);
  private long position;

  @ParameterizedTest
  @ValueSource(ints = {1024, 5000, 30_000, 1 << 20})
  void matchesMapExceptForEvictions(int memoryBytes) {
    EntryStore store = createStore(memoryBytes);
    EntryPrefetcher prefetcher = store.createPrefetcher();
    var expectedAnswers = new HashMap<Key, Answer>();
    for (int step = 0; step < 200_000; step++) {
      Key key =
          step % 7 == 0
              ? createKey(random.nextInt(100))
              : FOUR_SLOT_KEYS.get(random.nextInt(FOUR_SLOT_KEYS.size()));
      prefetcher.addKey(key);
      if (step % 20 == 0) {
        prefetcher.loadEntries();
      }
      int choice = random.nextInt(1000);
      if (choice == 0) {
        store.clearSlot(key.getSlot());
        expectedAnswers.keySet().removeIf(other -> other.getSlot() == key.getSlot());
      } else if (choice < 100) {
        store.invalidateEntry(key.getHash(), ++position);
        expectedAnswers.remove(key);
      } else if (choice < 500) {
        Answer answer = createAnswer(random.nextInt(1 << random.nextInt(11)));
        expectedAnswers.put(key, answer);
        assertThat(store.putEntry(key, answer, /* requested= */ choice < 300))
            .isEqualTo(containsKey(store, key));
      } else if (containsKey(store, key)) {
        long address = store.findEntry(key);
        store.recordAccess(address);
        assertEntryEquals(store, address, expectedAnswers.get(key));
      } else if (memoryBytes == 1 << 20) {
        assertThat(expectedAnswers).doesNotContainKey(key);
      }
    }
    assertThat(listKeys(store)).hasSize((int) store.getEntryCount()).doesNotHaveDuplicates();

    IntStream.range(0, Key.SLOT_COUNT).forEach(store::clearSlot);
    assertThat(store.getUsedBytes()).isEqualTo(createStore(memoryBytes).getUsedBytes());
    assertThat(store.getSpareBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 24_000})
  void evictsNothingUnderOverwritesWhileLiveDataFits(int overwrittenKeyCount) {
    EntryStore store = createStore(40 << 20);
    IntStream.range(0, 24_000)
        .forEach(
            index ->
                store.putEntry(createKey(index), createMixedSizeAnswer(), /* requested= */ true));
    for (int step = 0; step < 200_000; step++) {
      store.putEntry(
          createKey(random.nextInt(overwrittenKeyCount)),
          createMixedSizeAnswer(),
          /* requested= */ true);
    }

    assertThat(store.getUsedBytes()).isGreaterThan(28 << 20);
    assertThat(store.getEntryCount()).isEqualTo(24_000);
    assertThat(metrics.getCounter("evicted_keys_total").getCount()).isZero();
  }

  @Test
  void admitsReadKeysToFullStoreAndKeepsThemThroughScan() {
    EntryStore store = createStore(4 << 20);
    scanKeys(store, 100_000, 110_000);
    for (int index = 0; index < 2000; index++) {
      store.putEntry(createKey(index), createAnswer(1000), /* requested= */ true);
      store.recordAccess(store.findEntry(createKey(index)));
    }

    scanKeys(store, 200_000, 300_000);

    assertThat(IntStream.range(0, 2000)).allMatch(index -> containsKey(store, createKey(index)));
  }

  @Test
  void evictsUnreadSpareEntriesFirstAndAdmitsNoneOnceFull() {
    EntryStore store = createStore(4 << 20);
    for (int index = 0; index < 3000; index++) {
      store.putEntry(createKey(index), createAnswer(1000), /* requested= */ false);
    }
    IntStream.range(0, 100).forEach(index -> store.recordAccess(store.findEntry(createKey(index))));

    scanKeys(store, 10_000, 13_000);

    assertThat(IntStream.concat(IntStream.range(0, 100), IntStream.range(10_000, 13_000)))
        .allMatch(index -> containsKey(store, createKey(index)));

    scanKeys(store, 20_000, 21_000);
    store.recordAccess(store.findEntry(createKey(0)));
    store.invalidateEntry(createKey(0).getHash(), ++position);

    assertThat(store.putEntry(createKey(0), createAnswer(1000), /* requested= */ false)).isTrue();
    assertThat(store.putEntry(createKey(5000), createAnswer(1000), /* requested= */ false))
        .isFalse();
  }

  @Test
  void evictsNoOwnedEntryForTheCopiesOfAnotherZone() {
    EntryStore store = createStore(4 << 20);
    store.setSourcedSlots(SlotSet.select(slot -> slot % 3 != 0));
    List<Key> keys = IntStream.range(0, 6000).mapToObj(EntryStoreTest::createKey).toList();
    keys.forEach(key -> store.putEntry(key, createAnswer(1000), /* requested= */ true));
    List<Key> copiedKeys = keys.stream().filter(key -> key.getSlot() % 3 != 0).toList();

    int popularMissCount = 0;
    for (int step = 0; step < 100_000; step++) {
      boolean popular = step % 2 == 0;
      Key key = copiedKeys.get(random.nextInt(popular ? 100 : copiedKeys.size()));
      if (containsKey(store, key)) {
        store.recordAccess(store.findEntry(key));
      } else {
        popularMissCount += popular ? 1 : 0;
        store.putEntry(key, createAnswer(1000), /* requested= */ true);
      }
    }

    assertThat(keys).allMatch(key -> key.getSlot() % 3 != 0 || containsKey(store, key));
    assertThat(popularMissCount).isLessThan(500);
  }

  @Test
  void keepsAnInvalidatedEntryOnlyAsABaseAndEvictsItFirst() {
    EntryStore store = createStore(4 << 20);
    scanKeys(store, 0, 1000);
    store.recordAccess(store.findEntry(createKey(0)));
    store.invalidateEntry(createKey(0).getHash(), ++position, 1);
    store.invalidateEntry(createKey(1).getHash(), ++position, 1);

    assertThat(store.findBase(createKey(0))).isNotEqualTo(EntryStore.NO_ENTRY);
    assertThat(store.findBase(createKey(1))).isEqualTo(EntryStore.NO_ENTRY);
    assertThat(containsKey(store, createKey(0))).isFalse();
    assertThat(listKeys(store)).hasSize(998).hasSize((int) store.getEntryCount());

    for (int step = 0; step < 20_000; step++) {
      store.putEntry(createKey(2 + step % 3500), createMixedSizeAnswer(), /* requested= */ true);
    }

    assertThat(store.findBase(createKey(0))).isEqualTo(EntryStore.NO_ENTRY);
    assertThat(store.getSpareBytes()).isZero();
  }

  @Test
  void spendsUnder70BytesPerEntryAfterEvictionChurn() {
    int memoryBytes = 64 << 20;
    EntryStore store = createStore(memoryBytes);
    for (int step = 0; step < 400_000; step++) {
      Key key = createKey(random.nextInt(120_000));
      if (containsKey(store, key)) {
        store.recordAccess(store.findEntry(key));
      } else {
        store.putEntry(key, createMixedSizeAnswer(), /* requested= */ true);
      }
    }

    long payloadBytes =
        listKeys(store).stream()
            .mapToLong(
                key ->
                    key.getBytes().length
                        + store.readAnswer(store.findEntry(key), 1, 1).value().length)
            .sum();
    assertThat((memoryBytes - payloadBytes) / store.getEntryCount()).isLessThan(70);
  }

  @Test
  void storesLargestValuesBesideSmallOnes() {
    EntryStore store = createStore(15 << 20);
    scanKeys(store, 100, 4100);
    for (int step = 0; step < 100; step++) {
      Key key = createKey(step % 5);
      Answer answer = createAnswer(Limits.MAX_VALUE_BYTES);
      store.putEntry(key, answer, /* requested= */ true);
      assertEntryEquals(store, store.findEntry(key), answer);
    }

    assertThat(store.getEntryCount()).isEqualTo(4005);
  }

  @Test
  void hidesPrefixesAtOnceAndFreesThemInBoundedTurns() {
    EntryStore store = createStore(1 << 20);
    FOUR_SLOT_KEYS.forEach(key -> store.putEntry(key, createAnswer(10), /* requested= */ true));
    long usedBytes = store.getUsedBytes();
    List<String> prefixes = List.of("product:1", "product:12", "product:35", "seller:");

    for (int slot = 0; slot < 4; slot++) {
      for (String prefix : prefixes) {
        store.invalidatePrefix(slot, prefix.getBytes(UTF_8), position + 1);
      }
    }

    List<Key> expectedKeys =
        FOUR_SLOT_KEYS.stream()
            .filter(key -> prefixes.stream().noneMatch(key.toString()::startsWith))
            .toList();
    assertThat(expectedKeys).hasSizeBetween(1, FOUR_SLOT_KEYS.size() - 1);
    assertThat(store.getUsedBytes()).isEqualTo(usedBytes);
    for (int turn = 0; turn < 4; turn++) {
      assertThat(listKeys(store)).containsExactlyInAnyOrderElementsOf(expectedKeys);
      assertThat(FOUR_SLOT_KEYS.stream().filter(key -> store.findBase(key) != EntryStore.NO_ENTRY))
          .containsExactlyElementsOf(expectedKeys);
      assertThat(FOUR_SLOT_KEYS.stream().filter(key -> store.findKey(key.getHash()) != null))
          .containsExactlyElementsOf(expectedKeys);
      assertThat(store.sweepPrefixes(1)).isFalse();
    }
    assertThat(store.sweepPrefixes(1)).isTrue();
    assertThat(store.getEntryCount()).isEqualTo(expectedKeys.size());
  }

  @Test
  void keepsEntryThatIsStoredAfterItsPrefixOrItsRewind() {
    EntryStore store = createStore(1 << 20);
    Key key = createKey(1);
    store.putEntry(key, createAnswer(10), /* requested= */ true);
    store.invalidatePrefix(key.getSlot(), key.getBytes(), position + 1);

    store.putEntry(key, createAnswer(10), /* requested= */ true);
    assertThat(listKeys(store)).containsExactly(key);
    assertThat(store.getEntryCount()).isOne();

    store.invalidatePrefix(key.getSlot(), key.getBytes(), position + 100);
    store.rewindSlot(key.getSlot(), position);
    assertThat(listKeys(store)).isEmpty();
    store.putEntry(key, createAnswer(10), /* requested= */ true);
    assertThat(listKeys(store)).containsExactly(key);
  }

  private EntryStore createStore(int memoryBytes) {
    return new EntryStore(
        MemoryAllocator.NATIVE.allocateMemory(memoryBytes).fill((byte) 1), metrics);
  }

  private static Key createKey(int index) {
    return Key.of("product:" + index);
  }

  private Answer createAnswer(int valueBytes) {
    var value = new byte[valueBytes];
    random.nextBytes(value);
    position++;
    return new Answer(1, value, position + 1, position - 1, position);
  }

  private Answer createMixedSizeAnswer() {
    return createAnswer(random.nextInt(200, random.nextInt(20) == 0 ? 16_000 : 1600));
  }

  private void scanKeys(EntryStore store, int firstIndex, int endIndex) {
    IntStream.range(firstIndex, endIndex)
        .forEach(
            index -> store.putEntry(createKey(index), createAnswer(1000), /* requested= */ true));
  }

  private static boolean containsKey(EntryStore store, Key key) {
    return store.findEntry(key) != EntryStore.NO_ENTRY;
  }

  private static List<Key> listKeys(EntryStore store) {
    var keys = new ArrayList<Key>();
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      // Stopping at random exercises the cursor.
      for (int cursor = 0; cursor != EntryStore.END_CURSOR; ) {
        cursor =
            store.scanSlot(
                slot, cursor, address -> keys.add(store.readKey(address)) && address % 3 != 0);
      }
    }
    return keys;
  }

  private static void assertEntryEquals(EntryStore store, long address, Answer expected) {
    Answer actual = store.readAnswer(address, 1, store.getValidThrough(address));
    assertThat(Arrays.mismatch(actual.value(), expected.value())).isNegative();
    assertThat(
            new Answer(
                1, expected.value(), actual.version(), actual.validFrom(), actual.validThrough()))
        .isEqualTo(expected);
  }
}
