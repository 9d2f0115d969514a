package dev.fencecache.core.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.PrefixKeys;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutboxFenceTest {
  private static final Key KEY = Key.of("product:1");
  private static final Key SAME_SLOT_KEY =
      Stream.iterate(0, id -> id + 1)
          .map(id -> Key.of("offer:" + id))
          .filter(key -> key.getSlot() == KEY.getSlot())
          .findFirst()
          .orElseThrow();

  private final Outbox outbox = new Outbox(0, new long[Key.SLOT_COUNT]);

  @Test
  void findsLastWriteAmongThoseOfOtherKeys() {
    outbox.addRecord(1, KEY, false);
    outbox.addRecord(2, KEY, true);
    outbox.addRecord(3, SAME_SLOT_KEY, false);

    assertThat(outbox.findFence(KEY, 0)).isEqualTo(2);
    assertThat(outbox.findFence(Key.of("unwritten"), 1)).isEqualTo(1);
  }

  @Test
  void countsPrefixInvalidationAsWrite() {
    PrefixKeys.createKeys("product:".getBytes(UTF_8))
        .forEach(key -> outbox.addRecord(5, key, false));

    assertThat(outbox.findFence(KEY, 0)).isEqualTo(5);
    assertThat(outbox.findFence(SAME_SLOT_KEY, 0)).isZero();
  }

  @Test
  void coversTruncatedWrite() {
    outbox.addRecord(1, KEY, false);
    outbox.addRecord(3, SAME_SLOT_KEY, false);

    outbox.truncateThrough(2, record -> {});

    assertThat(outbox.findFence(KEY, 0)).isEqualTo(2);
  }

  @Test
  void coversWriteBeyondTheSearchedRecords() {
    outbox.addRecord(1, KEY, false);
    for (int position = 2; position <= 1000; position++) {
      outbox.addRecord(position, SAME_SLOT_KEY, false);
    }

    assertThat(outbox.findFence(KEY, 0)).isBetween(1L, 999L);
  }
}
