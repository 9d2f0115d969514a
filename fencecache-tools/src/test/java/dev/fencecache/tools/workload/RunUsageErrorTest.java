package dev.fencecache.tools.workload;

import dev.fencecache.cli.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunUsageErrorTest {
  @ParameterizedTest
  @CsvSource({
    "copy_count=NaN, NaN",
    "gateway={, expected close marker",
    "foo=1, --set foo=1: unknown key",
    "copy_count=1.5, must be an integer",
    "uncached_prefixes=1, expected an array"
  })
  void namesTheCauseAndNoJavaClass(String setting, String expectedText, @TempDir Path directory) {
    CommandResult.runCommand(
            "run", RunCommandIT.WORKLOAD_FILE, "--set", setting, "--output", directory)
        .assertUsageError(expectedText);
  }
}
