package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage.KeyFilterReply;
import dev.fencecache.core.message.CacheMessage.KeyFilterRequest;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlotExporterTest {
  private final CacheFixture fixture = new CacheFixture(1);
  private final CacheState state =
      new CacheState(
          fixture.upstream.historyId,
          MemoryAllocator.HEAP.allocateMemory(16 << 20),
          /* fenceCapacity= */ 16,
          new Metrics());
  private final SlotExporter exporter =
      new SlotExporter(fixture.network.startProcess("cache-1"), state);

  @BeforeEach
  void setSlots() {
    exporter.setSourcedSlots(SlotSet.ALL);
  }

  @Test
  void sharesAFilterForOneSecond() {
    KeyFilter filter = exportFilter(KEY.getSlot());
    storeKey(KEY);

    fixture.advanceMillis(999);
    assertThat(exportFilter(KEY.getSlot())).isSameAs(filter);

    fixture.advanceMillis(1);
    assertThat(exportFilter(KEY.getSlot()).addKey(KEY.getSlot(), (int) KEY.getHash())).isFalse();
  }

  @Test
  void discardsFiltersWhenItsSlotsChange() {
    KeyFilter filter = exportFilter(0);

    exporter.setSourcedSlots(SlotSet.of());

    assertThat(exportFilter(0)).isNotSameAs(filter);
  }

  @Test
  void returnsTheFilterOfEachSlotsRange() {
    for (int index = 0; index <= KeyFilter.MAX_KEY_COUNT; index++) {
      storeKey(Key.of("product:" + index));
    }

    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      KeyFilter filter = exportFilter(slot);
      assertThat(filter.slotCount()).isEqualTo(Key.SLOT_COUNT / 2);
      assertThat(slot - filter.firstSlot()).isBetween(0, filter.slotCount() - 1);
    }
  }

  private void storeKey(Key key) {
    assertThat(state.fillEntry(key, fixture.upstream.readRow(key, 0), /* requested= */ true))
        .isTrue();
  }

  private KeyFilter exportFilter(int slot) {
    return ((KeyFilterReply) exporter.exportKeyFilter(new KeyFilterRequest(1, slot))).filter();
  }
}
