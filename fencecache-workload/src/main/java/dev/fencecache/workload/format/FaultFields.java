package dev.fencecache.workload.format;

import static dev.fencecache.workload.format.FieldChecks.checkField;
import static dev.fencecache.workload.format.FieldChecks.checkPresence;
import static dev.fencecache.workload.format.FieldChecks.checkRange;
import static dev.fencecache.workload.format.FieldChecks.checkSupport;
import static dev.fencecache.workload.format.FieldChecks.parseAtPath;
import static dev.fencecache.workload.format.WorkloadFile.MAX_RATE;
import static dev.fencecache.workload.format.WorkloadFile.MAX_SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.workload.format.Fault.Kind;
import dev.fencecache.workload.format.FieldChecks.Required;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A fault as it is written in a {@link WorkloadFile}. */
record FaultFields(
    @Required Kind type,
    @Required SelectorFields target,
    double startS,
    double durationS,
    @Nullable SelectorFields peer,
    @Nullable Boolean oneWay,
    @Nullable Boolean wipe,
    @Nullable Long delayMs,
    @Nullable Double lagS,
    @Nullable Double recordsPerS,
    @Nullable Boolean allPaths,
    @Nullable Long offsetMs) {
  private static final long MAX_CLOCK_OFFSET_MILLIS = Duration.ofDays(36_500).toMillis();

  FaultFields {
    checkRange("start_s", startS, 0, MAX_SECONDS);
    checkRange("duration_s", durationS, 0, MAX_SECONDS);
    checkPresence("peer", peer, type == Kind.PARTITION, "with type partition");
    checkSupport("one_way", oneWay, type == Kind.PARTITION, "with type partition");
    checkSupport(
        "wipe", wipe, type == Kind.KILL && target.role() != null, "with type kill and a role");
    checkPresence("delay_ms", delayMs, type == Kind.NETWORK_DELAY, "with type network_delay");
    checkRange("delay_ms", delayMs, 0, MAX_SECONDS * 1000);
    checkPresence("lag_s", lagS, type == Kind.REPLICA_LAG, "with type replica_lag");
    checkRange("lag_s", lagS, 0, MAX_SECONDS);
    checkPresence(
        "records_per_s",
        recordsPerS,
        type == Kind.INVALIDATION_THROTTLE,
        "with type invalidation_throttle");
    checkRange("records_per_s", recordsPerS, 0, MAX_RATE);
    checkSupport(
        "all_paths",
        allPaths,
        type == Kind.INVALIDATION_THROTTLE,
        "with type invalidation_throttle");
    checkPresence("offset_ms", offsetMs, type == Kind.CLOCK_STEP, "with type clock_step");
    checkRange("offset_ms", offsetMs, -MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS);
    TargetRole requiredRole =
        switch (type) {
          case REPLICA_LAG, PROMOTE -> TargetRole.REPLICA;
          case INVALIDATION_THROTTLE -> TargetRole.INVALIDATOR;
          default -> null;
        };
    if (requiredRole != null) {
      checkField(
          target.role() == requiredRole,
          "type needs a target with role " + EnumNames.formatName(requiredRole));
    }
    checkSupport(
        "target.zone",
        target.zone(),
        type != Kind.PROMOTE && type != Kind.INVALIDATION_THROTTLE,
        "with types other than promote and invalidation_throttle");
  }

  /**
   * A {@code target} or {@code peer}.
   *
   * @param zone an index or a name
   */
  record SelectorFields(
      @Nullable TargetRole role, @Nullable List<Double> range, @Nullable JsonNode zone) {
    SelectorFields {
      checkField(role != null || zone != null, "role is required without zone");
      checkSupport("zone", zone, role != TargetRole.PRIMARY, "with roles other than primary");
      FieldChecks.checkFraction("range", range);
    }

    Selector toSelector(Workload.Topology topology) {
      checkField(
          role != TargetRole.REPLICA || topology.replicaCount() > 0,
          "role needs a replica_count above 0");
      return new Selector(
          role,
          range == null ? 0 : range.getFirst(),
          range == null ? 1 : range.getLast(),
          zone == null ? Selector.ANY_ZONE : parseZone(zone, topology.zoneCount()));
    }

    private static int parseZone(JsonNode zone, int zoneCount) {
      checkField(zoneCount > 1, "zone needs a zone_count above 1");
      return switch (zone.asText()) {
        case "with_primary" -> Selector.WITH_PRIMARY;
        case "without_primary" -> Selector.WITHOUT_PRIMARY;
        default -> {
          checkField(
              zone.isIntegralNumber() && zone.asLong() >= 0 && zone.asLong() < zoneCount,
              "zone=%s must be with_primary, without_primary or an index from 0 to %s"
                  .formatted(zone, zoneCount - 1));
          yield zone.asInt();
        }
      };
    }
  }

  Fault toFault(long phaseStartMicros, double scale, Workload.Topology topology) {
    Selector selector = parseAtPath("target", () -> target.toSelector(topology));
    SelectorFields peerFields = peer;
    checkField(
        type != Kind.PROMOTE || selector.countSelected(topology.replicaCount()) == 1,
        "target must select exactly one replica to promote");
    boolean wipes = Boolean.TRUE.equals(wipe);
    checkField(
        !wipes
            || selector.role() != TargetRole.PRIMARY_GROUP
            || selector.countSelected(Topology.PRIMARY_GROUP_SIZE) == 1,
        "wipe is allowed for at most one member of the primary group at a time");
    long startMicros = phaseStartMicros + Math.round(startS * 1e6);
    return new Fault(
        type,
        selector,
        startMicros,
        startMicros + Math.round(durationS * 1e6),
        peerFields == null ? null : parseAtPath("peer", () -> peerFields.toSelector(topology)),
        Boolean.TRUE.equals(oneWay),
        wipes,
        Boolean.TRUE.equals(allPaths),
        switch (type) {
          case NETWORK_DELAY -> Objects.requireNonNull(delayMs).doubleValue();
          case REPLICA_LAG -> Objects.requireNonNull(lagS) * 1000;
          case INVALIDATION_THROTTLE -> Objects.requireNonNull(recordsPerS) * scale;
          case CLOCK_STEP -> Objects.requireNonNull(offsetMs).doubleValue();
          case KILL, PAUSE, HOST_LOSS, PARTITION, PROMOTE -> 0;
        });
  }
}
