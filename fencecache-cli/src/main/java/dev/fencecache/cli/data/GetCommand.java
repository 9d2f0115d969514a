package dev.fencecache.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.cli.common.ClientOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.ReadResult;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Permission;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code get} command. */
@Command(
    name = "get",
    description = "Print a row's value. If there is no such row, say so on standard error.")
public final class GetCommand implements Callable<Integer> {
  private record Output(
      String key,
      boolean present,
      long version,
      long ageMs,
      @Nullable String value,
      @Nullable String valueBase64) {}

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final Console console = new Console();

  @Parameters(
      paramLabel = "KEY",
      description = "The row's key.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private String key = "";

  @Option(
      names = "--primary",
      description = "Read from the primary, without reading or filling any cache.")
  private boolean primary;

  @Option(names = "--json", description = "Print the value with its version and proven age.")
  private boolean json;

  @Option(names = "--fail-if-absent", description = "Exit with 1 if there is no such row.")
  private boolean failIfAbsent;

  @Override
  public Integer call() {
    byte[] keyBytes = Key.of(key).getBytes();
    try (FenceCacheClient client = clientOptions.connect(Permission.READ)) {
      ReadResult result =
          client.get(keyBytes, primary ? ReadOptions.primary() : ReadOptions.defaults());
      printResult(result);
      return failIfAbsent && !result.isPresent() ? ExitCodes.FAILURE : ExitCodes.SUCCESS;
    }
  }

  private void printResult(ReadResult result) {
    byte[] value = result.getValue();
    if (json) {
      String text = value == null ? null : decodeText(value);
      String base64 =
          value == null || text != null ? null : Base64.getEncoder().encodeToString(value);
      console.printJsonLine(
          new Output(
              key,
              result.isPresent(),
              result.getVersion(),
              result.getAge().toMillis(),
              text,
              base64));
    } else if (value == null) {
      console.getErr().println("no such row: key=" + Console.escapeControlCharacters(key));
    } else {
      System.out.writeBytes(value);
      // A pipe or file receives exactly the value's bytes.
      if (Optional.ofNullable(System.console()).filter(java.io.Console::isTerminal).isPresent()) {
        System.out.println();
      }
    }
  }

  private static @Nullable String decodeText(byte[] value) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(value)).toString();
    } catch (CharacterCodingException e) {
      return null;
    }
  }
}
