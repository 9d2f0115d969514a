package dev.fencecache.workload.traffic;

import dev.fencecache.workload.format.Workload;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows that exist at the start of a run. Thread-safe. */
public final class Table {
  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887498949;

  /** A product's page, slug and listing entry as unexpanded JSON, without its description. */
  private static final int CATALOG_BYTES_PER_PRODUCT = 600;

  private final Workload.Keyspace keyspace;
  private final Permutation shuffle;
  private final KeyFormat keyFormat;
  private final ValueFormat valueFormat;
  private final @Nullable Catalog catalog;

  public Table(Workload workload) {
    this(workload.keyspace(), workload.seed());
  }

  public Table(Workload.Keyspace keyspace, long seed) {
    this.keyspace = keyspace;
    valueFormat = ValueFormat.selectFormat(keyspace);
    shuffle = new Permutation(keyspace.rowCount(), seed);
    keyFormat = new KeyFormat(keyspace.keyFormat());
    catalog = keyspace.catalog() ? new Catalog(keyspace.rowCount()) : null;
  }

  /**
   * Returns the id under which the audit logs a write of {@code key}, or {@link KeyFormat#NO_ID}.
   */
  public int parseAuditedId(String key) {
    // A view's key does not tell which of its parts changed, so its records only measure the lag.
    return catalog != null ? catalog.getMissingId() : keyFormat.parseId(key);
  }

  public KeyFormat getKeyFormat() {
    return keyFormat;
  }

  public ValueFormat getValueFormat() {
    return valueFormat;
  }

  public int getRowCount() {
    return keyspace.rowCount();
  }

  /** Returns the number of ids that a run can name: the initial rows and the missing ones. */
  public int getIdCount() {
    return catalog != null ? catalog.getIdCount() : 2 * keyspace.rowCount();
  }

  public int findId(int index) {
    return shuffle.mapForward(index);
  }

  /** Returns the initial size of row {@code id}, or the size that a missing row takes. */
  public int computeSize(int id) {
    return catalog != null
        ? Catalog.computeSize(id, this::computeRowSize)
        : Math.max(valueFormat.computeMinLength(id), computeRowSize(id));
  }

  private int computeRowSize(int id) {
    double position = 0.5 + shuffle.mapBackward(id % getRowCount()) * GOLDEN_RATIO_FRACTION;
    return keyspace.valueSize().findValue(position - Math.floor(position));
  }

  public long computeInitialValueHash(int id) {
    long valueHash = Values.createValueHash(Values.INITIAL_TAG, computeSize(id));
    boolean exists = catalog != null ? catalog.existsInitially(id, valueHash) : id < getRowCount();
    return exists ? valueHash : Values.ABSENT;
  }

  /** Requires {@code id < getRowCount()}. */
  public byte[] createInitialValue(int id) {
    return valueFormat.createValue(id, computeInitialValueHash(id));
  }

  /** Returns the size of all initial keys and values. */
  public long computeByteCount() {
    if (catalog != null) {
      return IntStream.range(0, getRowCount())
          .mapToLong(
              product -> CATALOG_BYTES_PER_PRODUCT + 4L * Math.ceilDiv(computeRowSize(product), 3))
          .sum();
    }
    return IntStream.range(0, getRowCount())
        .parallel()
        .mapToLong(
            id ->
                keyFormat.formatKey(id).getBytes(StandardCharsets.UTF_8).length
                    + (long) computeSize(id))
        .sum();
  }
}
