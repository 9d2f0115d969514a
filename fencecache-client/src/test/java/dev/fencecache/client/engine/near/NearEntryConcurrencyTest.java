package dev.fencecache.client.engine.near;

import static dev.fencecache.client.Interleavings.checkScenario;
import static dev.fencecache.client.Interleavings.requireCondition;
import static dev.fencecache.client.Interleavings.runInParallel;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** An entry is proven through position 1, and the event loop applies a write at position 2. */
class NearEntryConcurrencyTest {
  private static final Key KEY = Key.of("a");

  @Test
  void neverPairsDetachedEntryWithLaterPosition() {
    checkReader(
        (stream, table) -> {
          table.index.findEntry(KEY).detach();
          stream.advance(1, 2, 0);
        });
  }

  @Test
  void freezesEntryThatLeavesTheTable() {
    checkReader(
        (stream, table) -> {
          table.removeEntry(table.index.findEntry(KEY));
          stream.advance(1, 2, 0);
        });
  }

  @Test
  void findsTheRaceIfThePositionIsPublishedFirst() {
    assertThatThrownBy(
            () ->
                checkReader(
                    (stream, table) -> {
                      stream.advance(1, 2, 0);
                      table.index.findEntry(KEY).detach();
                    }))
        .hasStackTraceContaining("outdated entry");
  }

  private static void checkReader(BiConsumer<NearStream, NearTable> eventLoop) {
    checkScenario(
        () -> {
          var stream = new NearStream(1, 0);
          var table = new NearTable(256);
          table.addEntry(new NearEntry(KEY, new Answer(1, null, 0, 1, 1), stream, 0, null), 1);
          runInParallel(
              new Object[] {stream, table},
              () -> {
                NearEntry entry = table.index.findEntry(KEY);
                requireCondition(
                    entry == null || entry.toAnswer().validThrough() == 1,
                    "an outdated entry was extended");
              },
              () -> eventLoop.accept(stream, table));
        });
  }
}
