package dev.fencecache.cli.data;

import dev.fencecache.cli.common.ClientOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Transaction;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Permission;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A mixin with what {@code put} and {@code delete} share. */
final class WriteOptions {
  private record Output(String key, long version) {}

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Parameters(
      index = "0",
      paramLabel = "KEY",
      description = "The row's key.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private String key = "";

  @Option(
      names = "--if-version",
      paramLabel = "VERSION",
      description = "Commit only if the row has this version; 0 requires that it is absent.")
  private @Nullable Long expectedVersion;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  /** Commits {@code value}, or a delete if it is null, and prints the version. */
  void commitWrite(byte @Nullable [] value, Console console) {
    Transaction.Builder transaction = createTransaction(Key.of(key).getBytes(), value);
    try (FenceCacheClient client = clientOptions.connect(Permission.COMMIT)) {
      // The permit keeps a commit that outlives this process from reverting the next command's.
      long version = client.commit(transaction.permit(client.drawPermit()).build()).getVersion();
      if (json) {
        console.printJsonLine(new Output(key, version));
      } else {
        console.printLine("Committed version %d", version);
      }
    }
  }

  private Transaction.Builder createTransaction(byte[] keyBytes, byte @Nullable [] value) {
    Transaction.Builder builder = Transaction.builder();
    if (expectedVersion == null) {
      return value == null ? builder.delete(keyBytes) : builder.put(keyBytes, value);
    }
    return value == null
        ? builder.deleteIfVersion(keyBytes, expectedVersion)
        : builder.putIfVersion(keyBytes, value, expectedVersion);
  }
}
