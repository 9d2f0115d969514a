package dev.fencecache.workload.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.workload.format.EnumNames;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Selector;
import dev.fencecache.workload.format.TargetRole;
import dev.fencecache.workload.report.PhaseReport;
import dev.fencecache.workload.report.RunReport;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates a workload file whose faults are drawn from a seed, over every role and fault type of
 * the built-in database.
 *
 * <p>Each round has overlapping faults and then a fault-free interval. At most one member of the
 * primary group loses its disk in a round, and that interval lets it catch up: the store promises
 * nothing once two disks are lost.
 */
public final class RandomFaultWorkload {
  public static final int ROUND_SECONDS = 40;

  private static final int FAULT_SECONDS = 30;
  private static final int FAULTS_PER_ROUND = 10;
  private static final double MAX_FAULT_SECONDS = 12;
  private static final double MAX_RECOVERED_ERROR_SHARE = 0.01;
  private static final List<Double> MEMORY_RATIOS = List.of(0.5, 1.5, 4.0);
  private static final List<Long> CLOCK_OFFSETS_MILLIS =
      List.of(-86_400_000L, -10_000L, -2_000L, 2_000L, 10_000L, 86_400_000L);
  private static final List<Fault.Kind> WEIGHTED_KINDS =
      List.of(
          Fault.Kind.KILL,
          Fault.Kind.KILL,
          Fault.Kind.PAUSE,
          Fault.Kind.PAUSE,
          Fault.Kind.PARTITION,
          Fault.Kind.PARTITION,
          Fault.Kind.PARTITION,
          Fault.Kind.NETWORK_DELAY,
          Fault.Kind.REPLICA_LAG,
          Fault.Kind.INVALIDATION_THROTTLE,
          Fault.Kind.CLOCK_STEP);

  private final SplittableRandom random;
  private boolean primaryWiped;

  private RandomFaultWorkload(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a workload with {@code roundCount} rounds of faults and a final fault-free phase. */
  public static ObjectNode createDocument(long seed, int roundCount) {
    var generator = new RandomFaultWorkload(seed);
    ObjectNode document = Templates.readTemplate("random-faults.json").put("seed", seed);
    document
        .withObjectProperty("topology")
        .put("cache_memory_ratio", generator.drawElement(MEMORY_RATIOS));
    ArrayNode phases = document.withArrayProperty("phases");
    JsonNode streams = phases.get(0).get("streams");
    for (int round = 1; round <= roundCount; round++) {
      ObjectNode phase =
          phases
              .addObject()
              .put("name", "round_" + round)
              .put("duration_s", ROUND_SECONDS)
              .set("streams", streams);
      generator.primaryWiped = false;
      for (int index = 0; index < FAULTS_PER_ROUND; index++) {
        generator.drawFault(phase.withArrayProperty("faults").addObject());
      }
    }
    phases.addObject().put("name", "recovery").put("duration_s", 5).set("streams", streams);
    return document;
  }

  /** Returns whether requests succeed after the faults. Refusing everything breaks no promise. */
  public static boolean hasRecovered(RunReport report) {
    PhaseReport recovery = report.phases().getLast();
    long writeErrorCount =
        recovery.writeErrors().values().stream().mapToLong(Long::longValue).sum();
    return recovery.readRequestCount() > 0
        && recovery.excludedRequestCount() == 0
        && recovery.errorShare() <= MAX_RECOVERED_ERROR_SHARE
        && (double) writeErrorCount <= MAX_RECOVERED_ERROR_SHARE * recovery.writeRequestCount();
  }

  private void drawFault(ObjectNode fault) {
    Fault.Kind kind = drawElement(WEIGHTED_KINDS);
    TargetRole role =
        switch (kind) {
          case REPLICA_LAG -> TargetRole.REPLICA;
          case INVALIDATION_THROTTLE -> TargetRole.INVALIDATOR;
          default -> drawElement(List.of(TargetRole.values()));
        };
    double durationSeconds = drawDecimal(0.1, MAX_FAULT_SECONDS);
    fault.put("type", EnumNames.formatName(kind));
    Selector target = drawSelector(role, fault.putObject("target"));
    fault
        .put("start_s", drawDecimal(0, FAULT_SECONDS - durationSeconds))
        .put("duration_s", durationSeconds);
    switch (kind) {
      case KILL -> fault.put("wipe", random.nextBoolean() && reserveWipe(target));
      case PARTITION -> {
        drawSelector(drawElement(List.of(TargetRole.values())), fault.putObject("peer"));
        fault.put("one_way", random.nextBoolean());
      }
      case NETWORK_DELAY -> fault.put("delay_ms", drawElement(List.of(5, 50, 400, 3000, 6000)));
      case REPLICA_LAG -> fault.put("lag_s", drawDecimal(0.1, 10));
      case INVALIDATION_THROTTLE -> fault.put("records_per_s", drawElement(List.of(0, 50, 400)));
      case CLOCK_STEP -> fault.put("offset_ms", drawElement(CLOCK_OFFSETS_MILLIS));
      case PAUSE, HOST_LOSS, PROMOTE -> {}
    }
  }

  /** Draws one process, a range or the whole role, and writes the selector to {@code json}. */
  private Selector drawSelector(TargetRole role, ObjectNode json) {
    double from = drawDecimal(0, 0.9);
    Selector selector =
        drawElement(
            List.of(
                new Selector(role, from, from),
                new Selector(role, from / 2, drawDecimal(from, 1)),
                new Selector(role, 0, 1)));
    json.put("role", EnumNames.formatName(role))
        .putArray("range")
        .add(selector.from())
        .add(selector.to());
    return selector;
  }

  private boolean reserveWipe(Selector target) {
    if (target.role() != TargetRole.PRIMARY && target.role() != TargetRole.PRIMARY_GROUP) {
      return true;
    }
    boolean allowed =
        !primaryWiped
            && (target.role() == TargetRole.PRIMARY
                || target.countSelected(Topology.PRIMARY_GROUP_SIZE) == 1);
    primaryWiped |= allowed;
    return allowed;
  }

  private double drawDecimal(double min, double max) {
    return Math.round(100 * random.nextDouble(min, max)) / 100.0;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
