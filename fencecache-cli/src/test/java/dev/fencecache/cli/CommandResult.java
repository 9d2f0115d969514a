package dev.fencecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.launcher.process.JavaCommand;
import dev.fencecache.launcher.process.OwnedProcesses;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The outcome of running the command line. */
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

  /** Runs the command in a new JVM, after {@code setup}. Each output must fit a pipe's buffer. */
  public static CommandResult runProcess(Consumer<ProcessBuilder> setup, Object... arguments) {
    ProcessBuilder builder =
        JavaCommand.create(
            List.of("-XX:TieredStopAtLevel=1"),
            FenceCacheCommand.class,
            Arrays.stream(arguments).map(String::valueOf).toList());
    setup.accept(builder);
    Process process = OwnedProcesses.start(builder).onExit().join();
    return new CommandResult(
        process.exitValue(),
        process.inputReader(UTF_8).lines().collect(Collectors.joining("\n")),
        process.errorReader(UTF_8).lines().collect(Collectors.joining("\n")));
  }

  /** Asserts that the command succeeded, and returns its output. */
  public String assertSuccess() {
    assertThat(exitCode).as("exit code of %s", this).isZero();
    return output;
  }

  /** Asserts a usage error whose message names no Java class. */
  public void assertUsageError(String expectedText) {
    assertError(ExitCodes.USAGE, expectedText);
    assertThat(errorOutput).doesNotContain("java.", "dev.fencecache", "Exception", "Feature");
  }

  public void assertError(int expectedExitCode, String... expectedFragments) {
    assertThat(errorOutput).contains(expectedFragments).doesNotContain("\tat ");
    assertThat(exitCode).isEqualTo(expectedExitCode);
  }
}
