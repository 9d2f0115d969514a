package dev.fencecache.client.engine.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeadlineQueueTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("client-1");

  @Test
  void runsEachEntryAtItsLastDeadlineUnlessCancelled() {
    var queue = new DeadlineQueue(process);
    var random = new SplittableRandom(1);
    List<CheckedEntry> entries = Stream.generate(CheckedEntry::new).limit(100).toList();

    for (int step = 0; step < 20_000; step++) {
      CheckedEntry entry = entries.get(random.nextInt(entries.size()));
      if (random.nextInt(4) == 0) {
        entry.expectedNanos = null;
        queue.cancel(entry);
      } else {
        entry.expectedNanos = process.readNanos() + random.nextInt(1000);
        queue.schedule(entry, entry.expectedNanos);
      }
      network.runFor(Duration.ofNanos(random.nextInt(10)));
    }
    network.runFor(Duration.ofSeconds(1));

    assertThat(entries).allMatch(entry -> entry.expectedNanos == null);
  }

  @Test
  void runsEntriesThatAnExpiringEntrySchedules() {
    var queue = new DeadlineQueue(process);
    var random = new SplittableRandom(1);
    List<CheckedEntry> entries = Stream.generate(CheckedEntry::new).limit(100).toList();
    var sortedEntry = new CheckedEntry();
    sortedEntry.expectedNanos = process.readNanos() + 500;
    queue.schedule(sortedEntry, sortedEntry.expectedNanos);
    queue.schedule(
        new DeadlineQueue.Entry() {
          @Override
          protected void onDeadline() {
            for (CheckedEntry entry : entries) {
              entry.expectedNanos = process.readNanos() + random.nextInt(1000);
              queue.schedule(entry, entry.expectedNanos);
            }
          }
        },
        process.readNanos() + 10);

    network.runFor(Duration.ofSeconds(1));

    assertThat(entries).allMatch(entry -> entry.expectedNanos == null);
    assertThat(sortedEntry.expectedNanos).isNull();
  }

  private final class CheckedEntry extends DeadlineQueue.Entry {
    Long expectedNanos;

    @Override
    protected void onDeadline() {
      assertThat(process.readNanos()).isEqualTo(expectedNanos);
      expectedNanos = null;
    }
  }
}
