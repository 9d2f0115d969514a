package dev.fencecache.workload.monitor;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** The CPU time of a client process by kind of thread, from Linux's scheduler statistics. */
public final class ThreadCounters {
  public static final String GENERATOR_NANOS = "thread_cpu_nanos_total{kind=generator}";
  public static final String COMPILER_NANOS = "thread_cpu_nanos_total{kind=compiler}";
  public static final String COLLECTOR_NANOS = "thread_cpu_nanos_total{kind=collector}";

  /** How often any thread was given a CPU, after a wake-up or a preemption. */
  public static final String WAKE_UPS = "thread_wake_ups_total";

  // The main thread, which sends the requests, has the name of the program.
  private static final Map<String, Pattern> THREAD_NAMES =
      Map.of(
          GENERATOR_NANOS, Pattern.compile("java$|generator|runner-input"),
          COMPILER_NANOS, Pattern.compile("C[12] Compiler"),
          COLLECTOR_NANOS, Pattern.compile("Z[A-Z]|VM Thread|RuntimeWorker|GC Thread|G1 "));

  private ThreadCounters() {}

  /** Returns the counters of the live threads of process {@code pid}, or none on other systems. */
  public static Map<String, Double> readCounters(long pid) {
    var counters = new HashMap<String, Double>();
    for (File directory :
        Objects.requireNonNullElse(new File("/proc/" + pid + "/task").listFiles(), new File[0])) {
      String name;
      String[] fields;
      try {
        name = Files.readString(directory.toPath().resolve("comm"));
        fields = Files.readString(directory.toPath().resolve("schedstat")).strip().split(" ", -1);
      } catch (IOException e) {
        // The thread has exited.
        continue;
      }
      counters.merge(WAKE_UPS, Double.parseDouble(fields[2]), Double::sum);
      THREAD_NAMES.forEach(
          (counter, pattern) -> {
            if (pattern.matcher(name).lookingAt()) {
              counters.merge(counter, Double.parseDouble(fields[0]), Double::sum);
            }
          });
    }
    return counters;
  }
}
