package dev.fencecache.postgres.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs {@code pgbench} on a local server. */
public final class Pgbench {
  private static final Pattern SUCCESS_REPORT =
      Pattern.compile("(?s)failed transactions: 0 .*tps = ([0-9.]+)");

  private Pgbench() {}

  /** Returns the runs of {@code script} per second. Throws after a deadlock or another failure. */
  public static double measureRate(
      LocalServer server, String script, int connectionCount, Duration duration) {
    try {
      Files.writeString(server.getDirectory().resolve("script.sql"), script);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String report =
        server.runProgram(
            "pgbench",
            "--no-vacuum",
            "--protocol=prepared",
            "--file=script.sql",
            "--jobs=4",
            "--client=" + connectionCount,
            "--time=" + duration.toSeconds());
    Matcher matcher = SUCCESS_REPORT.matcher(report);
    if (!matcher.find()) {
      throw new IllegalStateException("transactions of pgbench failed: " + report);
    }
    return Double.parseDouble(matcher.group(1));
  }
}
