package dev.fencecache.workload.format;

import static dev.fencecache.workload.format.FieldChecks.checkField;
import static dev.fencecache.workload.format.FieldChecks.checkPositive;
import static dev.fencecache.workload.format.FieldChecks.checkPresence;
import static dev.fencecache.workload.format.FieldChecks.checkRange;
import static dev.fencecache.workload.format.FieldChecks.checkSupport;

import dev.fencecache.core.data.Limits;
import dev.fencecache.workload.format.FieldChecks.Required;
import dev.fencecache.workload.format.TrafficStream.Distribution;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A workload file as it is written. Each record checks its own fields; {@link WorkloadParser}
 * checks the constraints between records. docs/workload-format.md defines the fields.
 */
record WorkloadFile(
    @Required String name,
    long seed,
    @Nullable Double scale,
    double deadlineMs,
    double timeoutMs,
    @Required TopologyFields topology,
    @Required KeyspaceFields keyspace,
    @Required List<PhaseFields> phases) {
  static final int MAX_SCALE = 10_000;
  static final int MAX_PROCESS_COUNT = 10_000;
  static final long MAX_SECONDS = 86_400;
  static final long MAX_RATE = 1_000_000_000;
  // Ids run up to twice the row count and must fit an int.
  static final int MAX_COUNT = 1_000_000_000;
  private static final long MAX_TIMEOUT_MILLIS = 600_000;
  // An expanded listing of 32 pages must stay within 16 MiB.
  private static final int MAX_DESCRIPTION_BYTES = 256 << 10;

  WorkloadFile {
    checkField(!name.isEmpty(), "name must not be empty");
    checkPositive("scale", scale, MAX_SCALE);
    checkPositive("deadline_ms", deadlineMs, MAX_TIMEOUT_MILLIS);
    checkPositive("timeout_ms", timeoutMs, MAX_TIMEOUT_MILLIS);
    checkField(deadlineMs <= timeoutMs, "deadline_ms must not exceed timeout_ms");
  }

  record TopologyFields(
      int replicaCount,
      int cacheCount,
      int clientCount,
      int sessionCount,
      double primaryReadsPerS,
      double replicaReadsPerS,
      double cacheMemoryRatio,
      @Nullable Integer zoneCount,
      @Nullable Integer clientsPerHost,
      @Nullable Integer workersPerHost,
      @Nullable Integer requestsPerWorker) {
    TopologyFields {
      checkRange("replica_count", replicaCount, 0, MAX_PROCESS_COUNT);
      checkRange("cache_count", cacheCount, 1, MAX_PROCESS_COUNT);
      checkRange("client_count", clientCount, 1, MAX_PROCESS_COUNT);
      checkRange("session_count", sessionCount, 1, MAX_COUNT);
      checkPositive("primary_reads_per_s", primaryReadsPerS, MAX_RATE);
      checkPositive("replica_reads_per_s", replicaReadsPerS, MAX_RATE);
      checkPositive("cache_memory_ratio", cacheMemoryRatio, 1_000_000);
      checkRange("zone_count", zoneCount, 1, MAX_PROCESS_COUNT);
      checkRange("clients_per_host", clientsPerHost, 1, MAX_PROCESS_COUNT);
      checkRange("workers_per_host", workersPerHost, 1, MAX_PROCESS_COUNT);
      checkRange("requests_per_worker", requestsPerWorker, 1, MAX_COUNT);
    }
  }

  record KeyspaceFields(
      int rowCount,
      @Nullable String keyFormat,
      @Required SizeHistogram valueSizeBytes,
      @Nullable Boolean catalog) {
    KeyspaceFields {
      boolean isCatalog = Boolean.TRUE.equals(catalog);
      checkRange("row_count", rowCount, 1, MAX_COUNT);
      checkPresence("key_format", keyFormat, !isCatalog, "without catalog");
      valueSizeBytes.checkBounds(
          "value_size_bytes",
          isCatalog ? Long.BYTES : 0,
          isCatalog ? MAX_DESCRIPTION_BYTES : Limits.MAX_VALUE_BYTES);
    }
  }

  /** The streams are in name order, because the order of JSON keys has no meaning. */
  record PhaseFields(
      @Required String name,
      double durationS,
      @Nullable Boolean warmup,
      @Required SortedMap<String, StreamFields> streams,
      @Nullable List<FaultFields> faults) {
    PhaseFields {
      checkField(!name.isEmpty(), "name must not be empty");
      checkPositive("duration_s", durationS, MAX_SECONDS);
    }
  }

  enum Operation {
    READ,
    WRITE
  }

  record StreamFields(
      @Required Operation op,
      double keysPerS,
      @Nullable SizeHistogram batchSize,
      @Required Distribution distribution,
      @Nullable Double zipfExponent,
      @Nullable Integer keyCount,
      @Nullable Double offset,
      @Nullable Double driftStep,
      @Nullable Double driftIntervalS,
      @Nullable Double missingShare,
      @Nullable List<Double> clientRange,
      @Nullable CatalogPart part,
      @Nullable Double maxKeyRateHz,
      @Nullable Integer changedBytes,
      @Nullable Double deleteShare,
      @Nullable Double sqlShare,
      @Nullable SizeHistogram valueSizeBytes,
      @Nullable Double readAfterWriteShare,
      @Nullable Double readAfterWriteDelayMs) {
    private static final String FOR_WRITES = "with op write";

    StreamFields {
      boolean write = op == Operation.WRITE;
      checkRange("keys_per_s", keysPerS, 0, MAX_RATE);
      if (batchSize != null) {
        batchSize.checkBounds(
            "batch_size", 1, write ? Limits.MAX_TRANSACTION_ROW_COUNT : Limits.MAX_READ_KEY_COUNT);
      }
      checkPresence(
          "zipf_exponent",
          zipfExponent,
          distribution == Distribution.ZIPF,
          "with distribution zipf");
      checkPositive("zipf_exponent", zipfExponent, Long.MAX_VALUE);
      checkRange("key_count", keyCount, 1, MAX_COUNT);
      checkRange("offset", offset, -1000, 1000);
      checkPresence("drift_interval_s", driftIntervalS, driftStep != null, "with drift_step");
      checkRange("drift_step", driftStep, -1000, 1000);
      checkPositive("drift_interval_s", driftIntervalS, MAX_SECONDS);
      checkRange("missing_share", missingShare, 0, 1);
      FieldChecks.checkFraction("client_range", clientRange);
      checkSupport("max_key_rate_hz", maxKeyRateHz, write, FOR_WRITES);
      checkPositive("max_key_rate_hz", maxKeyRateHz, MAX_RATE);
      checkSupport("changed_bytes", changedBytes, write, FOR_WRITES);
      checkRange(
          "changed_bytes",
          changedBytes,
          Workload.Keyspace.MIN_CHANGED_BYTES,
          Limits.MAX_VALUE_BYTES / 2);
      checkWriteOption("delete_share", deleteShare, write, 1);
      checkWriteOption("sql_share", sqlShare, write, 1);
      checkWriteOption("read_after_write_share", readAfterWriteShare, write, 1);
      checkWriteOption(
          "read_after_write_delay_ms", readAfterWriteDelayMs, write, MAX_SECONDS * 1000);
      checkSupport(
          "value_size_bytes",
          valueSizeBytes,
          write && changedBytes == null,
          FOR_WRITES + " and without changed_bytes");
      if (valueSizeBytes != null) {
        valueSizeBytes.checkBounds("value_size_bytes", 0, Limits.MAX_VALUE_BYTES);
      }
    }

    private static void checkWriteOption(
        String name, @Nullable Double value, boolean write, long max) {
      checkSupport(name, value, write, FOR_WRITES);
      checkRange(name, value, 0, max);
    }
  }
}
