package dev.fencecache.workload.system;

import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.format.Workload;

/**
 * What one client process of a run is built from.
 *
 * @param runtime the event loop to which the process's faults apply
 * @param restarted whether the run is in progress. Such a client waits for the cluster no longer
 *     than the default warm-up, because its requests are excluded from the score until it takes
 *     them
 */
public record ClientEnvironment(
    Workload workload,
    MemoryBudget memory,
    Deployment deployment,
    NettyRuntime runtime,
    int clientIndex,
    boolean restarted) {}
