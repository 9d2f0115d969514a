package dev.fencecache.benchmarks.harness;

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
import java.util.HashSet;
import java.util.List;

/** Gives the two sides of a benchmark separate CPUs. It has no effect on systems but Linux. */
public final class CpuAffinity {
  private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));

  private static final int AFFINITY_MASK_BYTES = 128;
  private static final int CURRENT_THREAD = 0;

  private CpuAffinity() {}

  public static void pinCurrentThread(BitSet cpus) {
    if (LINUX) {
      setAffinity(CURRENT_THREAD, cpus);
    }
  }

  public static void pinProcess(ProcessHandle process, BitSet cpus) {
    // A new thread inherits its creator's old CPUs, so the threads are listed until none is new.
    var pinnedIds = new HashSet<Integer>();
    List<Integer> newIds;
    do {
      newIds = listThreadIds(process.pid()).stream().filter(pinnedIds::add).toList();
      newIds.forEach(threadId -> setAffinity(threadId, cpus));
    } while (!newIds.isEmpty());
  }

  /** Returns the CPUs that the current thread may use, or none if the system does not tell. */
  public static BitSet getAllowedCpus() {
    return LINUX
        ? callAffinityFunction("sched_getaffinity", CURRENT_THREAD, new BitSet())
        : new BitSet();
  }

  private static List<Integer> listThreadIds(long pid) {
    String[] names = new File("/proc/" + pid + "/task").list();
    return names == null ? List.of() : Arrays.stream(names).map(Integer::valueOf).toList();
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
