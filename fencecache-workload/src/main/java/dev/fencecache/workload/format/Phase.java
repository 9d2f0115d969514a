package dev.fencecache.workload.format;

import java.util.List;

/** An interval of the run with its own traffic and faults. */
public record Phase(
    String name,
    long startMicros,
    long endMicros,
    boolean warmup,
    List<TrafficStream> streams,
    List<Fault> faults) {}
