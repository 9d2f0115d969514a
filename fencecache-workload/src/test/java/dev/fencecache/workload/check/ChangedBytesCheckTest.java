package dev.fencecache.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.traffic.Table;
import dev.fencecache.workload.traffic.Values;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants wrong bytes in the answers of a workload whose writes change part of a value. */
class ChangedBytesCheckTest {
  private static final int ID = ConstructedHistory.INITIAL.id();
  private static final Workload WORKLOAD =
      TestWorkloads.createWorkload(
          "{'op': 'write', 'keys_per_s': 1, 'distribution': 'uniform', 'changed_bytes': 16}");
  private final Table table = new Table(WORKLOAD);
  private final byte[] initial = table.createInitialValue(ID);
  private final byte[] edited =
      table.getValueFormat().createValue(ID, Values.createValueHash(9, initial.length));

  @TempDir Path directory;

  @Test
  void acceptsTheOldValueWithinTheBoundAndTheNewOneAfterIt() {
    assertThat(checkAnswer(2000, initial, 1)).isEmpty();
    assertThat(checkAnswer(7000, edited, 2)).isEmpty();
  }

  @Test
  void reportsTheOldValueAfterTheBound() {
    assertThat(checkAnswer(7000, initial, 1)).isEqualTo(Map.of(Promise.P2, 1L));
  }

  @Test
  void reportsAWrongByteInThePartThatTheWriteKept() {
    byte[] damaged = edited.clone();
    damaged[damaged.length - 3]++;

    assertThat(checkAnswer(7000, damaged, 2)).isEqualTo(Map.of(Promise.P1, 1L));
  }

  @Test
  void reportsAnEditOfWhichOnlyTheTagWasApplied() {
    byte[] torn = initial.clone();
    System.arraycopy(edited, 0, torn, 0, "{'id':3,'summary':'".length() + 8);

    assertThat(checkAnswer(7000, torn, 2)).isEqualTo(Map.of(Promise.P1, 1L));
  }

  private Map<Promise, Long> checkAnswer(long readMillis, byte[] value, long version) {
    var history = new ConstructedHistory(directory, WORKLOAD);
    history.addWrite(0, 1000, decodeValue(edited, 2));
    history.addRead(1, readMillis, decodeValue(value, version));
    return history.computeCheckResult().violationCounts();
  }

  private Row decodeValue(byte[] value, long version) {
    return new Row(
        ID,
        table.getValueFormat().computeValueHash(ID, ByteBuffer.wrap(value)),
        ConstructedHistory.FIRST_HISTORY,
        version);
  }
}
