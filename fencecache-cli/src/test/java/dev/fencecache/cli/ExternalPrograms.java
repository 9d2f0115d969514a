package dev.fencecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs the third-party programs that scripts/test installs. */
public final class ExternalPrograms {
  private static final int COMMAND_NOT_FOUND = 127;

  private ExternalPrograms() {}

  /** Returns the output of a successful run, or skips the test if the program is not installed. */
  public static String runProgram(Object... arguments) throws Exception {
    Process process = startProgram(arguments);
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assumeTrue(process.waitFor() != COMMAND_NOT_FOUND, output);
    assertThat(process.exitValue()).as(output).isZero();
    return output;
  }

  /** Skips the test unless the program succeeds. */
  public static void assumeSuccess(Object... arguments) throws Exception {
    assumeTrue(
        startProgram(arguments).waitFor() == 0, () -> Arrays.toString(arguments) + " failed");
  }

  /** Skips the test unless at least one of {@code programNames} is on {@code PATH}. */
  public static void assumeAnyInstalled(String... programNames) throws Exception {
    assumeSuccess("sh", "-c", "command -v " + String.join(" || command -v ", programNames));
  }

  private static Process startProgram(Object... arguments) throws IOException {
    List<String> command =
        Stream.concat(Stream.of("timeout", "120"), Arrays.stream(arguments).map(String::valueOf))
            .toList();
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }
}
