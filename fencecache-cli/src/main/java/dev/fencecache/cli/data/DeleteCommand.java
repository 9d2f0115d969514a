package dev.fencecache.cli.data;

import dev.fencecache.cli.common.Console;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code delete} command. */
@Command(name = "delete", description = "Delete a row from the database.")
public final class DeleteCommand implements Runnable {
  @Mixin private final WriteOptions writeOptions = new WriteOptions();
  @Mixin private final Console console = new Console();

  @Override
  public void run() {
    writeOptions.commitWrite(null, console);
  }
}
