package dev.fencecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** The outcome of running the command line in this JVM. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  public static CommandResult runCommand(Object... arguments) {
    var output = new StringWriter();
    var errorOutput = new StringWriter();
    int exitCode =
        FenceCacheCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Asserts that the command succeeded, and returns its output. */
  public String assertSuccess() {
    assertThat(exitCode).as("exit code of %s", this).isZero();
    return output;
  }

  public void assertError(int expectedExitCode, String... expectedFragments) {
    assertThat(errorOutput).contains(expectedFragments).doesNotContain("\tat ");
    assertThat(exitCode).isEqualTo(expectedExitCode);
  }
}
