package dev.fencecache.launcher.process;

import static dev.fencecache.server.memory.NativeFunctions.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Calls to the Linux scheduler. The public ones have no effect on other systems. */
public final class CpuScheduling {
  private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int AFFINITY_MASK_BYTES = 128;
  private static final int CURRENT_THREAD = 0;
  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_RUNTIME_OFFSET = 24;

  // The number of sched_getattr is the next one. Older C libraries wrap neither.
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("amd64", 314L, "aarch64", 274L);

  private CpuScheduling() {}

  /**
   * Sets the current thread's time slice. A short one lets it preempt busy threads when it wakes
   * (Linux 6.12 and later). Its share of the processor does not change.
   */
  public static void requestTimeSlice(Duration slice) {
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
        attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, slice.toNanos());
        callFunction("syscall", type, number, CURRENT_THREAD, attributes, 0, 0);
      }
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

  static void forEachThread(ProcessHandle process, Consumer<Integer> action) {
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

  static List<Integer> listThreadIds(long pid) {
    String[] names = new File("/proc/" + pid + "/task").list();
    return names == null ? List.of() : Arrays.stream(names).map(Integer::valueOf).toList();
  }

  /** Leaving SCHED_IDLE needs CAP_SYS_NICE or an RLIMIT_NICE, so a disposable thread tries it. */
  static boolean canLeaveIdlePolicy() {
    if (getPolicy(CURRENT_THREAD) != SCHED_OTHER) {
      return false;
    }
    return CompletableFuture.supplyAsync(
            () -> setPolicy(CURRENT_THREAD, SCHED_IDLE) && setPolicy(CURRENT_THREAD, SCHED_OTHER),
            Thread.ofPlatform()::start)
        .join();
  }

  /** At idle priority, a thread runs on spare processor time and any other preempts it. */
  static void setIdlePriority(int threadId, boolean idle) {
    setPolicy(threadId, idle ? SCHED_IDLE : SCHED_OTHER);
  }

  static boolean hasIdlePriority(int threadId) {
    return getPolicy(threadId) == SCHED_IDLE;
  }

  private static int getPolicy(int threadId) {
    var type = FunctionDescriptor.of(JAVA_INT, JAVA_INT);
    return (int) callFunction("sched_getscheduler", type, threadId);
  }

  private static boolean setPolicy(int threadId, int policy) {
    try (Arena arena = Arena.ofConfined()) {
      var type = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
      return (int)
              callFunction("sched_setscheduler", type, threadId, policy, arena.allocate(JAVA_INT))
          == 0;
    }
  }

  static void setAffinity(int threadId, BitSet cpus) {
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
