package dev.fencecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs the third-party programs that scripts/test installs. */
public final class ExternalPrograms {

  private ExternalPrograms() {}

  /** Returns the output of a successful run. */
  public static String runProgram(Object... arguments) throws Exception {
    Process process = startProgram(arguments);
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static Process startProgram(Object... arguments) throws IOException {
    List<String> command =
        Stream.concat(Stream.of("timeout", "120"), Arrays.stream(arguments).map(String::valueOf))
            .toList();
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }
}
