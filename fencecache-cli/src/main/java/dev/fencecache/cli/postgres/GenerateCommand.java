package dev.fencecache.cli.postgres;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.postgres.PostgresCommand.UrlOptions;
import dev.fencecache.postgres.schema.TypeScriptGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code generate} command. */
@Command(
    name = "generate",
    description = "Print the types of the installed PostgreSQL tables and views.")
public final class GenerateCommand implements Runnable {
  @Mixin private final Console console = new Console();
  @Mixin private final UrlOptions target = new UrlOptions();

  @Option(names = "--typescript", required = true, description = "A module for the Node package.")
  boolean isTypeScript;

  @Override
  public void run() {
    PostgresCommand.runAction(
        target,
        connection ->
            console.printLine(
                "%s", TypeScriptGenerator.generateModule(connection).stripTrailing()));
  }
}
