package dev.fencecache.workload.format;

import static dev.fencecache.workload.format.FieldChecks.checkField;
import static dev.fencecache.workload.format.FieldChecks.checkPresence;
import static dev.fencecache.workload.format.FieldChecks.parseAtPath;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Limits;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.format.TrafficStream.KeySelection;
import dev.fencecache.workload.format.TrafficStream.WriteOptions;
import dev.fencecache.workload.format.Workload.Keyspace;
import dev.fencecache.workload.format.Workload.Topology;
import dev.fencecache.workload.format.WorkloadFile.KeyspaceFields;
import dev.fencecache.workload.format.WorkloadFile.PhaseFields;
import dev.fencecache.workload.format.WorkloadFile.StreamFields;
import dev.fencecache.workload.format.WorkloadFile.TopologyFields;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Validates a workload document and applies its scale and the run-time overrides. */
public final class WorkloadParser {
  private static final int MAX_PRODUCT_COUNT = 50_000_000;

  private final WorkloadFile file;
  private final Overrides overrides;
  private final double scale;
  private final Topology topology;
  private final Keyspace keyspace;
  private final Set<String> phaseNames = new LinkedHashSet<>();
  private long nextPhaseStartMicros;

  private WorkloadParser(WorkloadFile file, Overrides overrides) {
    this.file = file;
    this.overrides = overrides;
    scale = requireNonNullElse(overrides.scale(), requireNonNullElse(file.scale(), 1.0));
    topology = parseAtPath("topology", () -> parseTopology(file.topology()));
    keyspace = parseAtPath("keyspace", () -> parseKeyspace(file.keyspace()));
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
    return new WorkloadParser(WorkloadBinder.bindDocument(document), overrides).parseRoot();
  }

  private Workload parseRoot() {
    List<Phase> phases =
        parseList("phases", file.phases(), this::parsePhase).stream()
            .filter(this::isSelected)
            .toList();
    for (String name : requireNonNullElse(overrides.phases(), List.<String>of())) {
      checkField(
          phaseNames.contains(name),
          "--phases names '" + name + "', which is not one of " + phaseNames);
    }
    checkField(!phases.isEmpty(), "phases must have at least one phase");
    var workload =
        new Workload(
            file.name(),
            requireNonNullElse(overrides.seed(), file.seed()),
            scale,
            (long) Math.ceil(file.deadlineMs() * 1000),
            (long) Math.ceil(file.timeoutMs() * 1000),
            topology,
            keyspace,
            phases);
    checkSchedule(workload);
    return workload;
  }

  private Topology parseTopology(TopologyFields fields) {
    return new Topology(
        fields.replicaCount(),
        requireNonNullElse(overrides.cacheCount(), fields.cacheCount()),
        requireNonNullElse(overrides.clientCount(), fields.clientCount()),
        scaleCount("session_count", fields.sessionCount()),
        fields.primaryReadsPerS() * scale,
        fields.replicaReadsPerS() * scale,
        fields.cacheMemoryRatio(),
        requireNonNullElse(fields.zoneCount(), 1),
        requireNonNullElse(fields.clientsPerHost(), 1),
        requireNonNullElse(fields.workersPerHost(), Topology.DEFAULT_WORKERS_PER_HOST),
        requireNonNullElse(fields.requestsPerWorker(), 0));
  }

  private Keyspace parseKeyspace(KeyspaceFields fields) {
    int rowCount = scaleCount("row_count", fields.rowCount());
    String keyFormat = fields.keyFormat();
    if (keyFormat == null) {
      checkField(
          rowCount <= MAX_PRODUCT_COUNT,
          "row_count must be at most " + MAX_PRODUCT_COUNT + " for a catalog");
      return new Keyspace(
          rowCount, "page:" + Keyspace.ID_PLACEHOLDER, fields.valueSizeBytes(), true, 0);
    }
    checkField(keyFormat.contains(Keyspace.ID_PLACEHOLDER), "key_format must contain {id}");
    String longestKey =
        keyFormat.replace(Keyspace.ID_PLACEHOLDER, Integer.toString(2 * rowCount - 1));
    checkField(
        longestKey.getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_KEY_BYTES,
        "key_format must give keys of at most " + Limits.MAX_KEY_BYTES + " bytes");
    checkField(
        !keyFormat.startsWith(Membership.RESERVED_PREFIX),
        "key_format must not start with " + Membership.RESERVED_PREFIX);
    int changedBytes =
        file.phases().stream()
            .flatMap(phase -> phase.streams().values().stream())
            .map(StreamFields::changedBytes)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(0);
    return new Keyspace(rowCount, keyFormat, fields.valueSizeBytes(), false, changedBytes);
  }

  private Phase parsePhase(PhaseFields fields) {
    checkField(
        phaseNames.add(fields.name()),
        "name=" + fields.name() + " repeats the name of an earlier phase");
    long startMicros = nextPhaseStartMicros;
    long endMicros = startMicros + toPositiveMicros(fields.durationS());
    var streams = new ArrayList<TrafficStream>();
    fields
        .streams()
        .forEach(
            (name, stream) ->
                streams.add(
                    parseAtPath(
                        "streams." + name,
                        () -> parseStream(name, stream, startMicros, endMicros))));
    var phase =
        new Phase(
            fields.name(),
            startMicros,
            endMicros,
            Boolean.TRUE.equals(fields.warmup()),
            List.copyOf(streams),
            parseList(
                "faults",
                requireNonNullElse(fields.faults(), List.<FaultFields>of()),
                fault -> fault.toFault(startMicros, scale, topology)));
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
      String name, StreamFields fields, long startMicros, long endMicros) {
    boolean write = fields.op() == WorkloadFile.Operation.WRITE;
    checkCatalogFields(fields, write);
    // Otherwise the bytes that a write keeps would depend on the writes before it.
    checkField(
        !write || requireNonNullElse(fields.changedBytes(), 0) == keyspace.changedBytes(),
        "changed_bytes must be " + keyspace.changedBytes() + ", the same in every write stream");
    double keysPerSecond =
        fields.keysPerS()
            * (write ? scale : scale * requireNonNullElse(overrides.readScale(), 1.0));
    return new TrafficStream(
        name,
        startMicros,
        endMicros,
        keysPerSecond,
        requireNonNullElse(fields.batchSize(), SizeHistogram.ofConstant(1)),
        parseKeySelection(fields, keysPerSecond),
        parseClientRange(requireNonNullElse(fields.clientRange(), List.of(0.0, 1.0))),
        fields.part(),
        write
            ? new WriteOptions(
                requireNonNullElse(fields.deleteShare(), 0.0),
                requireNonNullElse(fields.sqlShare(), 0.0),
                fields.valueSizeBytes(),
                requireNonNullElse(fields.readAfterWriteShare(), 0.0),
                Math.round(requireNonNullElse(fields.readAfterWriteDelayMs(), 0.0) * 1000))
            : null);
  }

  private void checkCatalogFields(StreamFields fields, boolean write) {
    CatalogPart part = fields.part();
    checkPresence("part", part, keyspace.catalog(), "in a catalog");
    if (part == null) {
      return;
    }
    checkField(
        requireNonNullElse(fields.missingShare(), 0.0) == 0 || (!write && part == CatalogPart.PAGE),
        "missing_share is supported in a catalog only for reads of part page");
    checkField(fields.sqlShare() == null, "sql_share is not supported in a catalog");
    checkField(fields.valueSizeBytes() == null, "value_size_bytes is not supported in a catalog");
    checkField(fields.changedBytes() == null, "changed_bytes is not supported in a catalog");
    checkField(
        requireNonNullElse(fields.deleteShare(), 0.0) == 0
            || part == CatalogPart.VARIANT
            || part == CatalogPart.IMAGE,
        "delete_share needs part variant or image");
  }

  private TrafficStream.ClientRange parseClientRange(List<Double> range) {
    var selector = new Selector(TargetRole.CLIENT, range.getFirst(), range.getLast());
    int start = selector.findFirstIndex(topology.clientCount());
    checkField(
        topology.countSessions(start) > 0, "client_range must include a client that has a session");
    return new TrafficStream.ClientRange(
        start, start + selector.countSelected(topology.clientCount()));
  }

  private KeySelection parseKeySelection(StreamFields fields, double keysPerSecond) {
    int keyCount =
        fields.keyCount() == null
            ? keyspace.rowCount()
            : scaleCount("key_count", fields.keyCount());
    Double maxKeyRate = fields.maxKeyRateHz();
    checkField(
        maxKeyRate == null || maxKeyRate * Math.min(keyCount, keyspace.rowCount()) >= keysPerSecond,
        "max_key_rate_hz=%s is too low for %s writes a second to %s keys"
            .formatted(maxKeyRate, keysPerSecond, keyCount));
    return new KeySelection(
        fields.distribution(),
        requireNonNullElse(fields.zipfExponent(), 0.0),
        keyCount,
        requireNonNullElse(fields.offset(), 0.0),
        requireNonNullElse(fields.driftStep(), 0.0),
        fields.driftIntervalS() == null
            ? Long.MAX_VALUE
            : toPositiveMicros(fields.driftIntervalS()),
        requireNonNullElse(fields.missingShare(), 0.0),
        maxKeyRate == null ? 1 : Math.min(1, maxKeyRate / keysPerSecond));
  }

  /** Checks the constraints that involve several faults or phases. */
  private static void checkSchedule(Workload workload) {
    var earlierFaults = new ArrayList<Fault>();
    for (Phase phase : workload.phases()) {
      for (Fault fault : phase.faults()) {
        String name = "the fault '%s' of phase '%s'".formatted(fault.formatLabel(), phase.name());
        checkField(
            fault.startMicros() < workload.getEndMicros(),
            name + " has a start_s after the end of the run");
        checkField(
            fault.kind() != Fault.Kind.PROMOTE || !workload.keyspace().catalog(),
            name + " is not supported in a catalog");
        for (Fault other : earlierFaults) {
          checkField(
              !(fault.wipesPrimaryGroup()
                  && other.wipesPrimaryGroup()
                  && other.overlapsInterval(fault.startMicros(), fault.endMicros())),
              name
                  + " overlaps another wipe; at most one member of the primary group may be wiped at a time");
          checkField(
              !(fault.losesClients()
                  && other.losesClients()
                  && fault.startMicros() < other.getClientReturnMicros()
                  && other.startMicros() < fault.getClientReturnMicros()),
              "%s is within %s s of another host_loss of clients"
                  .formatted(name, Fault.CLIENT_START_MICROS / 1_000_000));
        }
        earlierFaults.add(fault);
      }
    }
  }

  private static <F, T> List<T> parseList(String name, List<F> elements, Function<F, T> parser) {
    return IntStream.range(0, elements.size())
        .mapToObj(
            index -> parseAtPath(name + "[" + index + "]", () -> parser.apply(elements.get(index))))
        .toList();
  }

  private int scaleCount(String name, int unscaledCount) {
    long count = Math.max(1, Math.round(unscaledCount * scale));
    checkField(
        count <= WorkloadFile.MAX_COUNT,
        name + " must be at most " + WorkloadFile.MAX_COUNT + " at scale " + scale);
    return (int) count;
  }

  private static long toPositiveMicros(double seconds) {
    return Math.max(1, Math.round(seconds * 1e6));
  }
}
