package dev.fencecache.launcher.process;

import static dev.fencecache.server.memory.NativeFunctions.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Scheduler hints that keep event loops responsive on a machine that several processes share. They
 * have no effect where the system does not support them. journal/restart-interference.md has the
 * measurements.
 */
public final class CpuScheduling {
  private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final String AFFINITY_VARIABLE = "FENCECACHE_SERVING_AFFINITY";
  private static final String IDLE_POLICY_VARIABLE = "FENCECACHE_STARTS_IDLE";
  private static final String SERVING_SECONDS_VARIABLE = "FENCECACHE_CONFINED_SERVING_S";
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final long IDLE_STARTUP_MILLIS = 3000;
  private static final long IDLE_EXIT_MILLIS = 400;
  private static final int MIN_GROUP_CPU_COUNT = 3;
  private static final int AFFINITY_MASK_BYTES = 128;
  private static final int CURRENT_THREAD = 0;
  private static final long SLICE_NANOS = 300_000;
  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_RUNTIME_OFFSET = 24;

  // The number of sched_getattr is the next one. Older C libraries wrap neither.
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("amd64", 314L, "aarch64", 274L);

  /** The share of the CPUs on which a process starts or exits. */
  public enum Confinement {
    /** For a few nodes, whose slots others serve meanwhile. */
    QUARTER(4, 0),
    /** For most cache nodes at once, whose first requests would saturate every CPU. */
    HALF(2, 10);

    private final int cpuDivisor;
    private final int servingSeconds;

    Confinement(int cpuDivisor, int servingSeconds) {
      this.cpuDivisor = cpuDivisor;
      this.servingSeconds = servingSeconds;
    }
  }

  private CpuScheduling() {}

  /**
   * Shortens the current thread's time slice, so that it preempts busy threads when it wakes (Linux
   * 6.12 and later). Its share of the processor does not change.
   */
  public static void requestShortSlice() {
    Long number = SCHED_SETATTR_NUMBERS.get(System.getProperty("os.arch"));
    if (!LINUX || number == null) {
      return;
    }
    var type = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      if ((long)
              callFunction(
                  "syscall", type, number + 1, CURRENT_THREAD, attributes, SCHED_ATTR_BYTES, 0)
          == 0) {
        attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, SLICE_NANOS);
        callFunction("syscall", type, number, CURRENT_THREAD, attributes, 0, 0);
      }
    }
  }

  /**
   * Starts a process on a share of the CPUs, and at idle priority if that can be undone, until it
   * calls {@link #endConfinement}.
   */
  public static Process startConfined(
      ProcessBuilder builder, Function<ProcessBuilder, Process> starter, Confinement confinement) {
    BitSet allCpus = getAllowedCpus();
    BitSet startupCpus = selectStartupCpus(allCpus, confinement);
    if (startupCpus.isEmpty()) {
      return starter.apply(builder);
    }

    builder.environment().put(AFFINITY_VARIABLE, HexFormat.of().formatHex(allCpus.toByteArray()));
    builder.environment().put(SERVING_SECONDS_VARIABLE, String.valueOf(confinement.servingSeconds));
    // The child inherits the affinity of the thread that starts it.
    setAffinity(CURRENT_THREAD, startupCpus);
    try {
      boolean idlePolicy = confinement.servingSeconds == 0 && canLeaveIdlePolicy();
      builder.environment().put(IDLE_POLICY_VARIABLE, String.valueOf(idlePolicy));
      Process process = starter.apply(builder);
      if (idlePolicy) {
        applyIdlePolicy(process.toHandle(), IDLE_STARTUP_MILLIS);
      }
      return process;
    } finally {
      setAffinity(CURRENT_THREAD, allCpus);
    }
  }

  /** Confines a process that is about to be killed, because freeing its memory occupies a CPU. */
  public static void confineBeforeKill(ProcessHandle process) {
    BitSet cpus = selectStartupCpus(getAllowedCpus(), Confinement.QUARTER);
    if (!cpus.isEmpty()) {
      if (canLeaveIdlePolicy()) {
        applyIdlePolicy(process, IDLE_EXIT_MILLIS);
      }
      pinProcess(process, cpus);
    }
  }

  /** Returns how long this process should stay confined once it serves. */
  public static Duration getConfinedServingDuration() {
    return Duration.ofSeconds(
        Integer.parseInt(System.getenv().getOrDefault(SERVING_SECONDS_VARIABLE, "0")));
  }

  /** Undoes {@link #startConfined} for all threads of this process but the optimizing compiler. */
  public static void endConfinementExceptForCompiler() {
    endConfinement(threadId -> !isOptimizingCompiler(threadId));
  }

  public static void endCompilerConfinement() {
    endConfinement(CpuScheduling::isOptimizingCompiler);
  }

  /**
   * Restricts the current thread to one of the small groups into which its CPUs divide, so that it
   * finds its code and data in their caches. Consecutive {@code index} values get different groups.
   */
  public static void pinToCpuGroup(int index) {
    pinCurrentThread(selectCpuGroup(getAllowedCpus(), index));
  }

  static BitSet selectCpuGroup(BitSet allCpus, int index) {
    int[] cpus = allCpus.stream().toArray();
    int groupCount = Math.max(1, cpus.length / MIN_GROUP_CPU_COUNT);
    int groupIndex = index % groupCount;
    var group = new BitSet();
    Arrays.stream(
            cpus,
            groupIndex * cpus.length / groupCount,
            (groupIndex + 1) * cpus.length / groupCount)
        .forEach(group::set);
    return group;
  }

  /** Keeps the current thread off the CPUs on which confined processes start and exit. */
  public static void avoidStartupCpus() {
    BitSet cpus = getAllowedCpus();
    cpus.andNot(selectStartupCpus(cpus, Confinement.QUARTER));
    pinCurrentThread(cpus);
  }

  private static void endConfinement(IntPredicate threadFilter) {
    String mask = System.getenv(AFFINITY_VARIABLE);
    if (mask != null) {
      BitSet allCpus = BitSet.valueOf(HexFormat.of().parseHex(mask));
      forEachThread(
          ProcessHandle.current(),
          threadId -> {
            if (threadFilter.test(threadId)) {
              setAffinity(threadId, allCpus);
            }
            if (Boolean.parseBoolean(System.getenv(IDLE_POLICY_VARIABLE))) {
              setPolicy(threadId, SCHED_OTHER);
            }
          });
    }
  }

  private static boolean isOptimizingCompiler(int threadId) {
    try {
      return Files.readString(Path.of("/proc/self/task/" + threadId + "/comm")).startsWith("C2 ");
    } catch (IOException e) {
      // The thread has exited.
      return false;
    }
  }

  public static void pinCurrentThread(BitSet cpus) {
    if (LINUX) {
      setAffinity(CURRENT_THREAD, cpus);
    }
  }

  public static void pinProcess(ProcessHandle process, BitSet cpus) {
    forEachThread(process, threadId -> setAffinity(threadId, cpus));
  }

  /** Returns the CPUs that the current thread may use, or none if the system does not tell. */
  public static BitSet getAllowedCpus() {
    return LINUX
        ? callAffinityFunction("sched_getaffinity", CURRENT_THREAD, new BitSet())
        : new BitSet();
  }

  /** Returns the last share of {@code allCpus}, or none if that is less than two. */
  private static BitSet selectStartupCpus(BitSet allCpus, Confinement confinement) {
    int selectedCount = allCpus.cardinality() / confinement.cpuDivisor;
    var selected = new BitSet();
    if (selectedCount >= 2) {
      allCpus.stream().skip(allCpus.cardinality() - selectedCount).forEach(selected::set);
    }
    return selected;
  }

  private static void forEachThread(ProcessHandle process, Consumer<Integer> action) {
    forEachThread(() -> listThreadIds(process.pid()), action);
  }

  /** Lists again until no thread is new, because a new one inherits its creator's old settings. */
  static void forEachThread(Supplier<List<Integer>> threadIdLister, Consumer<Integer> action) {
    var visitedIds = new HashSet<Integer>();
    List<Integer> newIds;
    do {
      newIds = threadIdLister.get().stream().filter(visitedIds::add).toList();
      newIds.forEach(action);
    } while (!newIds.isEmpty());
  }

  private static List<Integer> listThreadIds(long pid) {
    String[] names = new File("/proc/" + pid + "/task").list();
    return names == null ? List.of() : Arrays.stream(names).map(Integer::valueOf).toList();
  }

  /** The duration is limited because on a busy machine the process would never run. */
  private static void applyIdlePolicy(ProcessHandle process, long durationMillis) {
    forEachThread(process, threadId -> setPolicy(threadId, SCHED_IDLE));
    CompletableFuture.delayedExecutor(durationMillis, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (process.isAlive()) {
                forEachThread(process, threadId -> setPolicy(threadId, SCHED_OTHER));
              }
            });
  }

  /** Leaving SCHED_IDLE needs CAP_SYS_NICE or an RLIMIT_NICE, so a disposable thread tries it. */
  private static boolean canLeaveIdlePolicy() {
    var type = FunctionDescriptor.of(JAVA_INT, JAVA_INT);
    if ((int) callFunction("sched_getscheduler", type, CURRENT_THREAD) != SCHED_OTHER) {
      return false;
    }
    return CompletableFuture.supplyAsync(
            () -> setPolicy(CURRENT_THREAD, SCHED_IDLE) && setPolicy(CURRENT_THREAD, SCHED_OTHER),
            Thread.ofPlatform()::start)
        .join();
  }

  private static boolean setPolicy(int threadId, int policy) {
    try (Arena arena = Arena.ofConfined()) {
      var type = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
      return (int)
              callFunction("sched_setscheduler", type, threadId, policy, arena.allocate(JAVA_INT))
          == 0;
    }
  }

  private static void setAffinity(int threadId, BitSet cpus) {
    callAffinityFunction("sched_setaffinity", threadId, cpus);
  }

  /** Returns the mask as the function left it. */
  private static BitSet callAffinityFunction(String name, int threadId, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(cpus.toByteArray(), AFFINITY_MASK_BYTES));
      var type = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
      callFunction(name, type, threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_BYTE));
    }
  }
}
