package dev.fencecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.common.ExitCodes;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UsageErrorTest {
  @ParameterizedTest
  @CsvSource({
    "up --cache-memory 4GB --data-dir, such as 256MiB",
    "import rows.csv --encoding ansi --data-dir, encoding=ansi is unknown",
    "put a -half --data-dir, -half",
    "put a -V-neck --data-dir, -V-neck",
    "put a -h --data-dir, did not run",
    "put a --version --data-dir, did not run",
    "delete -V --data-dir, did not run",
    "put a caf\uFFFD --data-dir, not valid text",
    "get caf\uFFFD --data-dir, not valid text",
    "import rows.csv --key-prefix caf\uFFFD --data-dir, not valid text",
    "init --uncached-prefix caf\uFFFD --output, not valid text",
  })
  void namesTheCauseAndNoJavaClass(String arguments, String expectedText, @TempDir Path directory) {
    CommandResult.runCommand(
            Stream.concat(Stream.of(arguments.split(" ", -1)), Stream.of(directory)).toArray())
        .assertUsageError(expectedText);
  }

  @ParameterizedTest
  @ValueSource(strings = {"up ", "up --postgres-uri=", "member add ", "up --caches "})
  void omitsPasswordOfMisplacedUrl(String prefix) {
    String command = prefix + "jdbc:postgresql://127.0.0.1/shop?password=hunter2";

    CommandResult result = CommandResult.runCommand((Object[]) command.split(" ", -1));

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errorOutput()).doesNotContain("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"demo", "bench store", "run workload.json", "workload", "simulate --help"})
  void namesTheArchiveOfAMissingTool(String command) {
    CommandResult.runCommand((Object[]) command.split(" ", -1))
        .assertUsageError("needs the tools archive");
  }

  @Test
  void failsIfStandardOutputCannotBeWritten(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "key,value\na,1\n");

    CommandResult.runProcess(
            builder -> builder.redirectOutput(new File("/dev/full")), "import", "--dry-run", file)
        .assertError(ExitCodes.FAILURE, "cannot write to standard output");
  }
}
