package dev.fencecache.workload.format;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.launcher.config.Topology;
import java.time.Duration;
import java.util.ArrayList;

/** Parses and validates the faults of a workload file. */
final class FaultParser {
  private static final long MAX_MILLIS = WorkloadParser.MAX_SECONDS * 1000;
  private static final long MAX_CLOCK_OFFSET_MILLIS = Duration.ofDays(36_500).toMillis();

  private FaultParser() {}

  static Fault parseFault(
      JsonFields fields, long phaseStartMicros, double scale, Workload.Topology topology) {
    Fault.Kind kind = fields.getEnum("type", Fault.Kind.class);
    Selector target = fields.getObject("target", selector -> parseSelector(selector, topology));
    long startMicros =
        phaseStartMicros
            + Math.round(fields.getNumber("start_s", 0, WorkloadParser.MAX_SECONDS) * 1e6);
    long endMicros =
        startMicros
            + Math.round(fields.getNumber("duration_s", 0, WorkloadParser.MAX_SECONDS) * 1e6);
    boolean partition = kind == Fault.Kind.PARTITION;
    Selector peer =
        partition ? fields.getObject("peer", selector -> parseSelector(selector, topology)) : null;
    boolean oneWay = partition && fields.getFlag("one_way");
    boolean wipe = kind == Fault.Kind.KILL && fields.getFlag("wipe");
    double amount =
        switch (kind) {
          case NETWORK_DELAY -> (double) fields.getLong("delay_ms", 0, MAX_MILLIS);
          case REPLICA_LAG -> fields.getNumber("lag_s", 0, WorkloadParser.MAX_SECONDS) * 1000;
          case INVALIDATION_THROTTLE ->
              fields.getNumber("records_per_s", 0, WorkloadParser.MAX_RATE) * scale;
          case CLOCK_STEP ->
              (double)
                  fields.getLong("offset_ms", -MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS);
          case KILL, PAUSE, PARTITION, PROMOTE -> 0;
        };
    TargetRole requiredRole =
        switch (kind) {
          case REPLICA_LAG, PROMOTE -> TargetRole.REPLICA;
          case INVALIDATION_THROTTLE -> TargetRole.INVALIDATOR;
          default -> target.role();
        };
    fields.requireField(
        target.role() == requiredRole,
        "type",
        "needs a target with role " + EnumNames.formatName(requiredRole));
    fields.requireField(
        kind != Fault.Kind.PROMOTE || target.countSelected(topology.replicaCount()) == 1,
        "target",
        "must select exactly one replica to promote");
    fields.requireField(
        !wipe
            || target.role() != TargetRole.PRIMARY_GROUP
            || target.countSelected(Topology.PRIMARY_GROUP_SIZE) == 1,
        "wipe",
        "is allowed for at most one member of the primary group at a time");
    return new Fault(kind, target, startMicros, endMicros, peer, oneWay, wipe, amount);
  }

  /** Checks the constraints that involve several faults or phases. */
  static void checkSchedule(Workload workload) {
    var wipes = new ArrayList<Fault>();
    for (Phase phase : workload.phases()) {
      for (Fault fault : phase.faults()) {
        String name = "the fault '%s' of phase '%s'".formatted(fault.formatLabel(), phase.name());
        if (fault.startMicros() >= workload.getEndMicros()) {
          throw new InvalidWorkloadException(name + " has a start_s after the end of the run");
        }
        if (fault.kind() == Fault.Kind.PROMOTE && workload.keyspace().catalog()) {
          throw new InvalidWorkloadException(name + " is not supported in a catalog");
        }
        if (fault.wipe() && fault.affectsPrimary()) {
          if (wipes.stream()
              .anyMatch(other -> other.overlapsInterval(fault.startMicros(), fault.endMicros()))) {
            throw new InvalidWorkloadException(
                name
                    + " overlaps another wipe; at most one member of the primary group may be wiped at a time");
          }
          wipes.add(fault);
        }
      }
    }
  }

  private static Selector parseSelector(JsonFields fields, Workload.Topology topology) {
    TargetRole role = fields.getEnum("role", TargetRole.class);
    fields.requireField(
        role != TargetRole.REPLICA || topology.replicaCount() > 0,
        "role",
        "needs a replica_count above 0");
    return parseRange(fields, "range", role);
  }

  /** Parses the optional field {@code name}, which selects a fraction of a role's processes. */
  static Selector parseRange(JsonFields fields, String name, TargetRole role) {
    if (!fields.hasField(name)) {
      return new Selector(role, 0, 1);
    }
    JsonNode range = fields.getField(name);
    double from = range.path(0).asDouble();
    double to = range.path(1).asDouble();
    fields.requireField(
        range.size() == 2
            && range.path(0).isNumber()
            && range.path(1).isNumber()
            && 0 <= from
            && from <= to
            && to <= 1,
        name,
        "must be [from, to] with 0 <= from <= to <= 1, not " + range);
    return new Selector(role, from, to);
  }
}
