package dev.fencecache.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code put} command. */
@Command(name = "put", description = "Commit a row's value.")
public final class PutCommand implements Runnable {
  @Mixin private final WriteOptions writeOptions = new WriteOptions();
  @Mixin private final Console console = new Console();

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VALUE",
      description = "The value, as text.")
  private @Nullable String value;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Read the value from this file, or from standard input for -.")
  private @Nullable Path valueFile;

  @Override
  public void run() {
    if (value != null && valueFile == null) {
      writeOptions.commitWrite(value.getBytes(UTF_8), console);
    } else if (value == null && valueFile != null) {
      writeOptions.commitWrite(readValue(valueFile), console);
    } else {
      throw new IllegalArgumentException("put requires exactly one of VALUE and --file");
    }
  }

  private static byte[] readValue(Path file) {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException("--file=" + file + " is a directory");
    }
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      byte[] contents = input.readNBytes(Limits.MAX_VALUE_BYTES + 1);
      if (contents.length > Limits.MAX_VALUE_BYTES) {
        throw new IllegalArgumentException(
            "--file=" + file + " exceeds the limit of value_bytes=" + Limits.MAX_VALUE_BYTES);
      }
      return contents;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
