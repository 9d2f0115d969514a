package dev.fencecache.workload.traffic;

import dev.fencecache.workload.format.Workload;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/** The rows that exist at the start of a run. Thread-safe. */
public final class Table {
  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887498949;

  private final Workload.Keyspace keyspace;
  private final Permutation shuffle;
  private final KeyFormat keyFormat;

  public Table(Workload workload) {
    keyspace = workload.keyspace();
    shuffle = new Permutation(keyspace.rowCount(), workload.seed());
    keyFormat = new KeyFormat(keyspace.keyFormat());
  }

  public KeyFormat getKeyFormat() {
    return keyFormat;
  }

  public int getRowCount() {
    return keyspace.rowCount();
  }

  /** Returns the number of ids that a run can name: the initial rows and the missing ones. */
  public int getIdCount() {
    return 2 * keyspace.rowCount();
  }

  public int findId(int index) {
    return shuffle.mapForward(index);
  }

  /** Returns the initial size of row {@code id}, or the size that a missing row takes. */
  public int computeSize(int id) {
    double position = 0.5 + shuffle.mapBackward(id % getRowCount()) * GOLDEN_RATIO_FRACTION;
    return keyspace.valueSize().findValue(position - Math.floor(position));
  }

  public long computeInitialFingerprint(int id) {
    return id < getRowCount()
        ? Values.createFingerprint(Values.INITIAL_TAG, computeSize(id))
        : Values.ABSENT;
  }

  /** Requires {@code id < getRowCount()}. */
  public byte[] createInitialValue(int id) {
    return Values.createValue(id, computeInitialFingerprint(id));
  }

  /** Returns the size of all initial keys and values. */
  public long computeByteCount() {
    return IntStream.range(0, getRowCount())
        .parallel()
        .mapToLong(
            id ->
                keyFormat.formatKey(id).getBytes(StandardCharsets.UTF_8).length
                    + (long) computeSize(id))
        .sum();
  }
}
