package dev.fencecache.launcher.process;

import java.time.Duration;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Keeps a process that starts or exits from delaying the others on its machine.
 * journal/restart-interference.md has the measurements.
 */
public enum Confinement {
  /** For a few nodes, whose slots others serve meanwhile. */
  QUARTER(0),
  /** For most cache nodes at once, whose first requests would saturate every CPU. */
  HALF(10);

  private static final String AFFINITY_VARIABLE = "FENCECACHE_SERVING_AFFINITY";
  private static final String IDLE_POLICY_VARIABLE = "FENCECACHE_STARTS_IDLE";
  private static final String NAME_VARIABLE = "FENCECACHE_CONFINEMENT";
  private static final Duration STARTUP_CHECK_INTERVAL = Duration.ofSeconds(3);
  private static final Duration EXIT_CHECK_INTERVAL = Duration.ofMillis(400);

  private final int servingSeconds;

  Confinement(int servingSeconds) {
    this.servingSeconds = servingSeconds;
  }

  /**
   * Starts a process on a share of the CPUs, and at idle priority if that can be undone. The
   * process must call {@link #recordServing}.
   */
  public Process startProcess(ProcessBuilder builder, Function<ProcessBuilder, Process> starter) {
    BitSet allCpus = CpuScheduling.getAllowedCpus();
    if (CpuSets.selectSpareCpus(allCpus).isEmpty()) {
      return starter.apply(builder);
    }
    builder.environment().put(AFFINITY_VARIABLE, HexFormat.of().formatHex(allCpus.toByteArray()));
    builder.environment().put(NAME_VARIABLE, name());
    // The child inherits the affinity of the thread that starts it.
    CpuScheduling.pinCurrentThread(
        this == QUARTER ? CpuSets.selectSpareCpus(allCpus) : CpuSets.selectAlternateCpus(allCpus));
    try {
      boolean idlePolicy = this == QUARTER && CpuScheduling.canLeaveIdlePolicy();
      builder.environment().put(IDLE_POLICY_VARIABLE, String.valueOf(idlePolicy));
      Process process = starter.apply(builder);
      if (idlePolicy) {
        setIdlePriority(process.toHandle(), true);
        scheduleStarvationCheck(process.toHandle(), STARTUP_CHECK_INTERVAL);
      }
      return process;
    } finally {
      CpuScheduling.pinCurrentThread(allCpus);
    }
  }

  /** Confines a process that is about to be killed, because freeing its memory occupies a CPU. */
  public static void confineBeforeKill(ProcessHandle process) {
    BitSet cpus = CpuSets.selectSpareCpus(CpuScheduling.getAllowedCpus());
    if (!cpus.isEmpty()) {
      if (CpuScheduling.canLeaveIdlePolicy()) {
        setIdlePriority(process, true);
        scheduleStarvationCheck(process, EXIT_CHECK_INTERVAL);
      }
      CpuScheduling.pinProcess(process, cpus);
    }
  }

  /** Ends the confinement of this process, if any. Blocks for as long as it must continue. */
  public static void recordServing() throws InterruptedException {
    String name = System.getenv(NAME_VARIABLE);
    if (name != null) {
      Thread.sleep(Duration.ofSeconds(valueOf(name).servingSeconds));
      endConfinement();
    }
  }

  /** Gives this process all CPUs and its ordinary priority at once. */
  public static void endConfinement() {
    String mask = System.getenv(AFFINITY_VARIABLE);
    if (mask != null) {
      CpuScheduling.pinProcess(
          ProcessHandle.current(), BitSet.valueOf(HexFormat.of().parseHex(mask)));
      endIdlePriority();
    }
  }

  /** Gives this process its ordinary priority, and leaves its CPUs as they are. */
  public static void endIdlePriority() {
    if (Boolean.parseBoolean(System.getenv(IDLE_POLICY_VARIABLE))) {
      setIdlePriority(ProcessHandle.current(), false);
    }
  }

  /** Returns whether this process was started with this confinement. */
  public boolean appliesToThisProcess() {
    return name().equals(System.getenv(NAME_VARIABLE));
  }

  private static void setIdlePriority(ProcessHandle process, boolean idle) {
    CpuScheduling.forEachThread(process, threadId -> CpuScheduling.setIdlePriority(threadId, idle));
  }

  private static void scheduleStarvationCheck(ProcessHandle process, Duration interval) {
    new StarvationCheck(
            CompletableFuture.delayedExecutor(interval.toMillis(), TimeUnit.MILLISECONDS),
            () -> process.isAlive() && CpuScheduling.hasIdlePriority((int) process.pid()),
            () -> process.info().totalCpuDuration().orElse(Duration.ZERO),
            () -> setIdlePriority(process, false))
        .scheduleCheck();
  }
}
