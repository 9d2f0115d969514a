package dev.fencecache.launcher.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Moves this JVM's background threads, which can each occupy a CPU for hundreds of milliseconds, to
 * the spare CPUs, if there are any. They keep their priority, because event loops wait for their
 * locks (journal/late-reads.md).
 */
public final class JvmThreads {
  // Regular expressions for the start of a thread's name.
  private static final String COMPILERS = "C[12] ";
  private static final String OPTIMIZING_COMPILER = "C2 ";
  // A driver or dispatcher starts further threads, which inherit its CPUs.
  private static final String COLLECTOR_AND_ADMIN_SERVER =
      "ZWorker|ZDriver|ZDirector|HTTP-Dispatcher|admin-";
  private static final Duration COMPILER_CHECK_INTERVAL = Duration.ofSeconds(2);

  private JvmThreads() {}

  /**
   * Confines the concurrent collector and the admin server now, and the compilers once the
   * optimizing one has run for {@code warmUpCpuTime}. Until then, the compilers of all processes
   * together need the whole machine. Confines nothing if restarting nodes, for lack of idle
   * priority, could saturate the spare CPUs.
   */
  public static void confineBackgroundThreads(Duration warmUpCpuTime) {
    BitSet spareCpus = findSpareCpus();
    if (spareCpus.isEmpty() || !CpuScheduling.canLeaveIdlePolicy()) {
      return;
    }
    pinThreads(COLLECTOR_AND_ADMIN_SERVER, spareCpus);
    List<Integer> threadIds = listThreadIds(OPTIMIZING_COMPILER);
    if (threadIds.isEmpty()) {
      return;
    }
    Thread.ofPlatform()
        .daemon()
        .name("compiler-monitor")
        .start(
            () -> {
              while (threadIds.stream().mapToLong(JvmThreads::readCpuNanos).sum()
                  < warmUpCpuTime.toNanos()) {
                Polling.sleep(COMPILER_CHECK_INTERVAL);
              }
              pinThreads(COMPILERS, spareCpus);
            });
  }

  public static void confineOptimizingCompiler() {
    BitSet spareCpus = findSpareCpus();
    if (!spareCpus.isEmpty()) {
      pinThreads(OPTIMIZING_COMPILER, spareCpus);
    }
  }

  private static void pinThreads(String namePattern, BitSet cpus) {
    listThreadIds(namePattern).forEach(threadId -> CpuScheduling.setAffinity(threadId, cpus));
  }

  private static BitSet findSpareCpus() {
    return CpuSets.selectSpareCpus(CpuScheduling.getAllowedCpus());
  }

  /** Returns the system's ids of the threads whose names start with {@code namePattern}. */
  static List<Integer> listThreadIds(String namePattern) {
    var pattern = Pattern.compile(namePattern);
    return CpuScheduling.listThreadIds(ProcessHandle.current().pid()).stream()
        .filter(threadId -> pattern.matcher(readThreadFile(threadId, "comm")).lookingAt())
        .toList();
  }

  static long readCpuNanos(int threadId) {
    String statistics = readThreadFile(threadId, "schedstat");
    return statistics.isEmpty() ? 0 : Long.parseLong(statistics, 0, statistics.indexOf(' '), 10);
  }

  /** Returns an empty string if the thread has exited. */
  private static String readThreadFile(int threadId, String fileName) {
    try {
      return Files.readString(Path.of("/proc/self/task/" + threadId, fileName));
    } catch (IOException e) {
      return "";
    }
  }
}
