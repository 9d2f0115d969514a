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
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Scheduler hints that keep event loops responsive on a machine that several processes share. They
 * need no privilege, and have no effect where the system does not support them.
 * journal/restart-interference.md has the measurements.
 */
public final class CpuScheduling {
  private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final String AFFINITY_VARIABLE = "FENCECACHE_SERVING_AFFINITY";
  private static final int STARTUP_CPU_DIVISOR = 4;
  private static final int AFFINITY_MASK_BYTES = 128;
  private static final int CURRENT_THREAD = 0;
  private static final long SLICE_NANOS = 300_000;
  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_RUNTIME_OFFSET = 24;

  // The number of sched_getattr is the next one. Older C libraries wrap neither.
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("amd64", 314L, "aarch64", 274L);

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

  /** Starts a process on a quarter of the CPUs, until it calls {@link #endConfinement}. */
  public static Process startConfined(
      ProcessBuilder builder, Function<ProcessBuilder, Process> starter) {
    BitSet allCpus =
        LINUX
            ? callAffinityFunction("sched_getaffinity", CURRENT_THREAD, new BitSet())
            : new BitSet();
    int cpuCount = allCpus.cardinality();
    if (cpuCount < 2 * STARTUP_CPU_DIVISOR) {
      return starter.apply(builder);
    }
    var startupCpus = new BitSet();
    allCpus.stream().skip(cpuCount - cpuCount / STARTUP_CPU_DIVISOR).forEach(startupCpus::set);
    builder.environment().put(AFFINITY_VARIABLE, HexFormat.of().formatHex(allCpus.toByteArray()));
    // The child inherits the affinity of the thread that starts it.
    setAffinity(CURRENT_THREAD, startupCpus);
    try {
      return starter.apply(builder);
    } finally {
      setAffinity(CURRENT_THREAD, allCpus);
    }
  }

  /** Gives this process all of its CPUs if {@link #startConfined} started it. */
  public static void endConfinement() {
    String mask = System.getenv(AFFINITY_VARIABLE);
    if (mask != null) {
      BitSet allCpus = BitSet.valueOf(HexFormat.of().parseHex(mask));
      for (String threadId :
          Objects.requireNonNullElse(new File("/proc/self/task").list(), new String[0])) {
        setAffinity(Integer.parseInt(threadId), allCpus);
      }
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
