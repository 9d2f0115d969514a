package dev.fencecache.workload.run;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.server.admin.Json;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.process.ManagedProcess;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.BiConsumer;

/**
 * The lines that the runner and its load generator exchange over the generator's standard input and
 * output: a keyword, a space and an argument.
 */
final class GeneratorProtocol {
  /** To the generator: the faults in force, as JSON. */
  static final String FAULTS = "faults";

  /** To the generator: {@code RunClock.startNanos}. In reply: the time of its first request. */
  static final String START = "start";

  /** To the generator, before {@link #START}: the time of its first request, if not the present. */
  static final String RESUME = "resume";

  /** To the generator: a {@code Handover} as JSON. */
  static final String HANDOVER = "handover";

  /** To the generator: a request. In reply: a {@code ManagedProcess.Sample} as JSON. */
  static final String SAMPLE = "sample";

  /** From the generator: its client is connected. */
  static final String READY = "ready";

  /** From the generator: every request has ended. */
  static final String FINISHED = "finished";

  private GeneratorProtocol() {}

  /** Writes a line. Errors are ignored, because the receiver can be killed at any time. */
  static void writeLine(PrintStream output, String keyword, String argument) {
    output.println(keyword + " " + argument);
    output.flush();
  }

  /** Replies to {@link #SAMPLE}. */
  static void writeSample(NettyRuntime runtime) {
    // A sample has only the process's figures, so the member's role and address are arbitrary.
    var member = new Member(runtime.getNodeId(), Role.GATEWAY, "", 0);
    NodeStatus status =
        NodeStatus.capture(member, NodeState.SERVING, Duration.ZERO, runtime.getMetrics());
    writeLine(System.out, SAMPLE, formatJson(ManagedProcess.Sample.fromStatus(status)));
  }

  /** Passes each keyword and argument to {@code handler} until the input ends. */
  static void readLines(InputStream input, BiConsumer<String, String> handler) {
    new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8))
        .lines()
        .map(line -> line.split(" ", 2))
        .forEach(parts -> handler.accept(parts[0], parts.length > 1 ? parts[1] : ""));
  }

  static String formatJson(Object value) {
    return new String(Json.formatCompact(value), StandardCharsets.UTF_8);
  }

  static <T> T parseJson(String argument, Class<T> type) {
    return Json.parseKnownKeys(argument.getBytes(StandardCharsets.UTF_8), type);
  }
}
