package dev.fencecache.server.cache.entries;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoreMemoryTest {
  private static final int STRIDE_BITS = 4;
  private static final int STRIDE_BYTES = 1 << STRIDE_BITS;

  @Test
  void readsAcrossWindowBoundariesAndAtTheEnd() {
    var bytes = new byte[4 * STRIDE_BYTES];
    new Random(1).nextBytes(bytes);
    MemorySegment segment = MemorySegment.ofArray(bytes);
    var memory = new StoreMemory(segment, STRIDE_BITS);

    for (int address = 0; address <= bytes.length; address++) {
      int length = Math.min(STRIDE_BYTES, bytes.length - address);
      assertThat(memory.getBytes(address, length))
          .isEqualTo(Arrays.copyOfRange(bytes, address, address + length));
      byte[] expected = Arrays.copyOfRange(bytes, address, address + length);
      assertThat(memory.matchesBytes(address, expected)).isTrue();
      if (length > 0) {
        expected[length - 1]++;
        assertThat(memory.matchesBytes(address, expected)).isFalse();
      }
      if (length >= Long.BYTES) {
        assertThat(memory.getLong(address))
            .isEqualTo(segment.get(ValueLayout.JAVA_LONG_UNALIGNED, address));
      }
    }
  }
}
