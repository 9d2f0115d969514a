package dev.fencecache.workload.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Limits;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.format.TrafficStream.Distribution;
import dev.fencecache.workload.format.TrafficStream.KeySelection;
import dev.fencecache.workload.format.TrafficStream.WriteOptions;
import dev.fencecache.workload.format.Workload.Keyspace;
import dev.fencecache.workload.format.Workload.Topology;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Validates a workload document and applies its scale and the run-time overrides. */
public final class WorkloadParser {
  static final int MAX_SCALE = 10_000;
  static final int MAX_PROCESS_COUNT = 10_000;
  static final long MAX_SECONDS = 86_400;
  static final long MAX_RATE = 1_000_000_000;
  // Ids run up to twice the row count and must fit an int.
  private static final int MAX_COUNT = 1_000_000_000;

  private static final int MAX_PRODUCT_COUNT = 50_000_000;

  // An expanded listing of 32 pages must stay within 16 MiB.
  private static final int MAX_DESCRIPTION_BYTES = 256 << 10;

  private enum Operation {
    READ,
    WRITE
  }

  private final Overrides overrides;
  private final double scale;
  private final Topology topology;
  private final Keyspace keyspace;
  private final Set<String> phaseNames = new LinkedHashSet<>();
  private long nextPhaseStartMicros;

  private WorkloadParser(JsonFields fields, Overrides overrides) {
    this.overrides = overrides;
    double fileScale = fields.hasField("scale") ? fields.getPositiveNumber("scale", MAX_SCALE) : 1;
    scale = Objects.requireNonNullElse(overrides.scale(), fileScale);
    topology = fields.getObject("topology", this::parseTopology);
    keyspace = fields.getObject("keyspace", this::parseKeyspace);
  }

  /** Reads {@code file} as JSON, without validating its fields. */
  public static JsonNode readDocument(Path file) {
    try {
      return Json.parse(Files.readAllBytes(file), JsonNode.class);
    } catch (JsonProcessingException e) {
      var location = e.getLocation();
      String position =
          location == null
              ? ""
              : " at line %d, column %d".formatted(location.getLineNr(), location.getColumnNr());
      throw new InvalidWorkloadException(
          file + " is not valid JSON" + position + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new InvalidWorkloadException(
          "cannot read the workload file "
              + file
              + ": "
              + (e instanceof NoSuchFileException ? "it does not exist" : e.getMessage()),
          e);
    }
  }

  /** Returns the workload of {@code document}, or throws {@link InvalidWorkloadException}. */
  public static Workload parseWorkload(JsonNode document, Overrides overrides) {
    return JsonFields.parseObject(
        document, "", fields -> new WorkloadParser(fields, overrides).parseRoot(fields));
  }

  private Workload parseRoot(JsonFields fields) {
    List<Phase> phases =
        fields.getList("phases", this::parsePhase).stream().filter(this::isSelected).toList();
    for (String name : Objects.requireNonNullElse(overrides.phases(), List.<String>of())) {
      if (!phaseNames.contains(name)) {
        throw new InvalidWorkloadException(
            "--phases names '" + name + "', which is not one of " + phaseNames);
      }
    }
    fields.requireField(!phases.isEmpty(), "phases", "must have at least one phase");
    var workload =
        new Workload(
            fields.getString("name"),
            Objects.requireNonNullElse(
                overrides.seed(), fields.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE)),
            scale,
            (long) Math.ceil(fields.getPositiveNumber("deadline_ms", 600_000) * 1000),
            (long) Math.ceil(fields.getPositiveNumber("timeout_ms", 600_000) * 1000),
            topology,
            keyspace,
            phases);
    fields.requireField(
        workload.deadlineMicros() <= workload.timeoutMicros(),
        "deadline_ms",
        "must not exceed timeout_ms");
    FaultParser.checkSchedule(workload);
    return workload;
  }

  private Topology parseTopology(JsonFields fields) {
    return new Topology(
        fields.getInt("replica_count", 0, MAX_PROCESS_COUNT),
        Objects.requireNonNullElse(
            overrides.cacheCount(), fields.getInt("cache_count", 1, MAX_PROCESS_COUNT)),
        Objects.requireNonNullElse(
            overrides.clientCount(), fields.getInt("client_count", 1, MAX_PROCESS_COUNT)),
        getScaledCount(fields, "session_count"),
        fields.getPositiveNumber("primary_reads_per_s", MAX_RATE) * scale,
        fields.getPositiveNumber("replica_reads_per_s", MAX_RATE) * scale,
        fields.getPositiveNumber("cache_memory_ratio", 1_000_000));
  }

  private Keyspace parseKeyspace(JsonFields fields) {
    int rowCount = getScaledCount(fields, "row_count");
    if (fields.getFlag("catalog")) {
      fields.requireField(
          rowCount <= MAX_PRODUCT_COUNT,
          "row_count",
          "must be at most " + MAX_PRODUCT_COUNT + " for a catalog");
      return new Keyspace(
          rowCount,
          "page:" + Keyspace.ID_PLACEHOLDER,
          parseHistogram(fields, "value_size_bytes", Long.BYTES, MAX_DESCRIPTION_BYTES),
          true);
    }
    String keyFormat = fields.getString("key_format");
    fields.requireField(
        keyFormat.contains(Keyspace.ID_PLACEHOLDER), "key_format", "must contain {id}");
    String longestKey =
        keyFormat.replace(Keyspace.ID_PLACEHOLDER, Integer.toString(2 * rowCount - 1));
    fields.requireField(
        longestKey.getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_KEY_BYTES,
        "key_format",
        "must give keys of at most " + Limits.MAX_KEY_BYTES + " bytes");
    fields.requireField(
        !keyFormat.startsWith(Membership.RESERVED_PREFIX),
        "key_format",
        "must not start with " + Membership.RESERVED_PREFIX);
    return new Keyspace(rowCount, keyFormat, parseValueSize(fields), false);
  }

  private Phase parsePhase(JsonFields fields) {
    String name = fields.getString("name");
    fields.requireField(phaseNames.add(name), "name", "repeats the name of an earlier phase");
    long startMicros = nextPhaseStartMicros;
    long endMicros = startMicros + getPositiveMicros(fields, "duration_s");
    var phase =
        new Phase(
            name,
            startMicros,
            endMicros,
            fields.getFlag("warmup"),
            fields.getNamedObjects(
                "streams", (key, stream) -> parseStream(key, stream, startMicros, endMicros)),
            fields.hasField("faults")
                ? fields.getList(
                    "faults", fault -> FaultParser.parseFault(fault, startMicros, scale, topology))
                : List.of());
    if (isSelected(phase)) {
      nextPhaseStartMicros = endMicros;
    }
    return phase;
  }

  private boolean isSelected(Phase phase) {
    List<String> selectedNames = overrides.phases();
    return selectedNames == null || phase.warmup() || selectedNames.contains(phase.name());
  }

  private TrafficStream parseStream(
      String name, JsonFields fields, long startMicros, long endMicros) {
    boolean write = fields.getEnum("op", Operation.class) == Operation.WRITE;
    double rateScale =
        write ? scale : scale * Objects.requireNonNullElse(overrides.readScale(), 1.0);
    int maxBatchSize = write ? Limits.MAX_TRANSACTION_ROW_COUNT : Limits.MAX_READ_KEY_COUNT;
    return new TrafficStream(
        name,
        startMicros,
        endMicros,
        fields.getNumber("keys_per_s", 0, MAX_RATE) * rateScale,
        fields.hasField("batch_size")
            ? parseHistogram(fields, "batch_size", 1, maxBatchSize)
            : SizeHistogram.ofConstant(1),
        parseKeySelection(fields),
        parseClientRange(fields),
        keyspace.catalog() ? parsePart(fields, write) : null,
        write ? parseWriteOptions(fields) : null);
  }

  private static CatalogPart parsePart(JsonFields fields, boolean write) {
    CatalogPart part = fields.getEnum("part", CatalogPart.class);
    fields.requireField(
        fields.getShare("missing_share") == 0 || (!write && part == CatalogPart.PAGE),
        "missing_share",
        "is supported in a catalog only for reads of part page");
    if (write) {
      for (String name : List.of("sql_share", "value_size_bytes")) {
        fields.requireField(!fields.hasField(name), name, "is not supported in a catalog");
      }
      fields.requireField(
          fields.getShare("delete_share") == 0
              || part == CatalogPart.VARIANT
              || part == CatalogPart.IMAGE,
          "delete_share",
          "needs part variant or image");
    }
    return part;
  }

  private TrafficStream.ClientRange parseClientRange(JsonFields fields) {
    Selector selector = FaultParser.parseRange(fields, "client_range", TargetRole.CLIENT);
    int start = selector.findFirstIndex(topology.clientCount());
    fields.requireField(
        topology.countSessions(start) > 0,
        "client_range",
        "must include a client that has a session");
    return new TrafficStream.ClientRange(
        start, start + selector.countSelected(topology.clientCount()));
  }

  private KeySelection parseKeySelection(JsonFields fields) {
    Distribution distribution = fields.getEnum("distribution", Distribution.class);
    boolean drifts = fields.hasField("drift_step") || fields.hasField("drift_interval_s");
    return new KeySelection(
        distribution,
        distribution == Distribution.ZIPF
            ? fields.getPositiveNumber("zipf_exponent", Long.MAX_VALUE)
            : 0,
        fields.hasField("key_count") ? getScaledCount(fields, "key_count") : keyspace.rowCount(),
        fields.hasField("offset") ? fields.getNumber("offset", -1000, 1000) : 0,
        drifts ? fields.getNumber("drift_step", -1000, 1000) : 0,
        drifts ? getPositiveMicros(fields, "drift_interval_s") : Long.MAX_VALUE,
        fields.getShare("missing_share"));
  }

  private static WriteOptions parseWriteOptions(JsonFields fields) {
    String delayField = "read_after_write_delay_ms";
    return new WriteOptions(
        fields.getShare("delete_share"),
        fields.getShare("sql_share"),
        fields.hasField("value_size_bytes") ? parseValueSize(fields) : null,
        fields.getShare("read_after_write_share"),
        fields.hasField(delayField)
            ? Math.round(fields.getNumber(delayField, 0, MAX_SECONDS * 1000) * 1000)
            : 0);
  }

  private static SizeHistogram parseValueSize(JsonFields fields) {
    return parseHistogram(fields, "value_size_bytes", 0, Limits.MAX_VALUE_BYTES);
  }

  private static SizeHistogram parseHistogram(JsonFields fields, String name, int min, int max) {
    List<SizeHistogram.Bucket> buckets =
        fields.getList(
            name,
            bucket -> {
              int bucketMin = bucket.getInt("min", min, max);
              return new SizeHistogram.Bucket(
                  bucketMin,
                  bucket.getInt("max", bucketMin, max),
                  bucket.getNumber("weight", 0, Long.MAX_VALUE));
            });
    fields.requireField(
        buckets.stream().anyMatch(bucket -> bucket.weight() > 0),
        name,
        "must have a bucket with a weight above 0");
    for (int index = 1; index < buckets.size(); index++) {
      SizeHistogram.Bucket previous = buckets.get(index - 1);
      fields.requireField(
          buckets.get(index).min() >= previous.min() && buckets.get(index).max() >= previous.max(),
          name,
          "must be in ascending order, but bucket " + index + " is below the one before it");
    }
    return new SizeHistogram(buckets);
  }

  private int getScaledCount(JsonFields fields, String name) {
    long count = Math.max(1, Math.round(fields.getInt(name, 1, MAX_COUNT) * scale));
    fields.requireField(
        count <= MAX_COUNT, name, "must be at most " + MAX_COUNT + " at scale " + scale);
    return (int) count;
  }

  private static long getPositiveMicros(JsonFields fields, String secondsField) {
    return Math.max(1, Math.round(fields.getPositiveNumber(secondsField, MAX_SECONDS) * 1e6));
  }
}
