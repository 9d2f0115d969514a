package dev.fencecache.workload.process;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.log.FaultLog.EndedHistory;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.traffic.Handover;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A process on this machine that faults can affect and that the monitor samples. Sampling can run
 * concurrently with the other calls, which come from one thread at a time and may block.
 */
public interface ManagedProcess extends AutoCloseable {
  String CLIENT_ROLE = "client";
  String GATEWAY_ROLE = MemberConfig.formatRole(Role.GATEWAY);

  /** Cumulative figures of one process. Metrics whose name ends in {@code _total} are counters. */
  record Sample(long pid, long cpuNanos, long residentBytes, Map<String, Double> metrics) {
    public static Sample fromStatus(NodeStatus status) {
      return new Sample(status.pid(), status.cpuNanos(), status.residentBytes(), status.metrics());
    }
  }

  String getId();

  /** Returns a role of cluster.json, or {@link #CLIENT_ROLE}. */
  String getRole();

  /** Returns whether a fault of {@code kind} on {@code targetIds} affects this process. */
  default boolean isTarget(Fault.Kind kind, List<String> targetIds) {
    return targetIds.contains(getId());
  }

  /** Returns whether the process is running or paused. */
  boolean isAlive();

  /** Sends SIGKILL, waits for the exit, and deletes the process's files if {@code wipe}. */
  void killProcess(boolean wipe);

  /** Starts the process after a kill, with the current faults. */
  void restartProcess();

  void setPaused(boolean paused);

  /** Replaces the faults, also for a process that is killed or paused. */
  void setFaults(InjectedFaults faults);

  /** Tells a client process of a handover before it starts. */
  default void announceHandover(Handover handover) {}

  /** Promotes this replica, and returns the histories that end, with times of {@code clock}. */
  default List<EndedHistory> promoteReplica(RunClock clock) {
    throw new UnsupportedOperationException("node_id=" + getId() + " cannot be promoted");
  }

  /** Yields nothing, or does not complete, if the process does not answer. */
  CompletableFuture<Optional<Sample>> requestSample();

  default long measureDiskBytes() {
    return 0;
  }

  /** Kills the process if this object started it. */
  @Override
  default void close() {}
}
