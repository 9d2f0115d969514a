package dev.fencecache.workload.format;

import org.jspecify.annotations.Nullable;

/**
 * One Poisson stream of requests, active from {@code startMicros} until {@code endMicros}.
 *
 * @param clients the clients that share the stream
 * @param part null unless the keyspace is a catalog
 * @param writes null for a read stream
 */
public record TrafficStream(
    String name,
    long startMicros,
    long endMicros,
    double keysPerSecond,
    SizeHistogram batchSize,
    KeySelection keys,
    ClientRange clients,
    @Nullable CatalogPart part,
    @Nullable WriteOptions writes) {
  TrafficStream withTraffic(double newKeysPerSecond, @Nullable WriteOptions newWrites) {
    return new TrafficStream(
        name, startMicros, endMicros, newKeysPerSecond, batchSize, keys, clients, part, newWrites);
  }

  /** The client indexes from {@code start} to before {@code end}. */
  public record ClientRange(int start, int end) {
    public boolean containsClient(int clientIndex) {
      return start <= clientIndex && clientIndex < end;
    }
  }

  /** How ranks are drawn. */
  public enum Distribution {
    ZIPF,
    UNIFORM,
    SEQUENTIAL
  }

  /**
   * How keys are drawn.
   *
   * @param maxKeyShare the highest probability of any one rank
   */
  public record KeySelection(
      Distribution distribution,
      double zipfExponent,
      int keyCount,
      double offset,
      double driftStep,
      long driftIntervalMicros,
      double missingShare,
      double maxKeyShare) {}

  /**
   * The fields that only write streams have.
   *
   * @param valueSize null to keep each row's initial size
   */
  public record WriteOptions(
      double deleteShare,
      double sqlShare,
      @Nullable SizeHistogram valueSize,
      double readAfterWriteShare,
      long readAfterWriteDelayMicros) {}
}
