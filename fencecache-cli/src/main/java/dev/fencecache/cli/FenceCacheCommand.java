package dev.fencecache.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.fencecache.cli.canary.CanaryCommand;
import dev.fencecache.cli.cluster.ConfigCommand;
import dev.fencecache.cli.cluster.CredentialCommand;
import dev.fencecache.cli.cluster.DownCommand;
import dev.fencecache.cli.cluster.GatewayCommand;
import dev.fencecache.cli.cluster.InitCommand;
import dev.fencecache.cli.cluster.MemberCommand;
import dev.fencecache.cli.cluster.NodeCommand;
import dev.fencecache.cli.cluster.RestartCommand;
import dev.fencecache.cli.cluster.StandaloneCommand;
import dev.fencecache.cli.cluster.StartCommand;
import dev.fencecache.cli.cluster.StatusCommand;
import dev.fencecache.cli.cluster.StopCommand;
import dev.fencecache.cli.cluster.UpCommand;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.cli.data.DeleteCommand;
import dev.fencecache.cli.data.ExplainCommand;
import dev.fencecache.cli.data.GetCommand;
import dev.fencecache.cli.data.PutCommand;
import dev.fencecache.cli.importing.ImportCommand;
import dev.fencecache.cli.postgres.GenerateCommand;
import dev.fencecache.cli.postgres.PostgresCommand;
import dev.fencecache.cli.store.BackupCommand;
import dev.fencecache.cli.store.RestoreCommand;
import dev.fencecache.cli.warming.WarmCommand;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.server.admin.BuildInfo;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The root command. It maps every outcome to the documented exit codes. */
@Command(
    name = "fencecache",
    description = "A distributed read cache whose answers are at most five seconds stale.",
    version = "fencecache " + BuildInfo.VERSION,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      StatusCommand.class,
      StartCommand.class,
      StopCommand.class,
      RestartCommand.class,
      StandaloneCommand.class,
      NodeCommand.class,
      GatewayCommand.class,
      GetCommand.class,
      ExplainCommand.class,
      PutCommand.class,
      DeleteCommand.class,
      ImportCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      InitCommand.class,
      ConfigCommand.class,
      CredentialCommand.class,
      MemberCommand.class,
      PostgresCommand.class,
      GenerateCommand.class,
      WarmCommand.class,
      CanaryCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class FenceCacheCommand {
  /** The commands that a {@link CommandProvider} of the tools archive adds. */
  private static final Set<String> TOOL_NAMES =
      Set.of("bench", "demo", "run", "workload", "simulate");

  /** The end of a JSON syntax error that names the parser's Java options. */
  private static final Pattern PARSER_DETAIL =
      Pattern.compile(
          "\\s*\\((start marker|for \\w+ starting) at .*|: enable `.*| \\(not recognized as one .*",
          Pattern.DOTALL);

  private static final Pattern POSTGRES_URL =
      Pattern.compile("(?is)(postgres(ql)?://|password=).+");

  private FenceCacheCommand() {}

  public static void main(String[] arguments) {
    int exitCode = createCommandLine().execute(arguments);
    if (exitCode == ExitCodes.SUCCESS && System.out.checkError()) {
      System.err.println("error: the command ran, but cannot write to standard output");
      exitCode = ExitCodes.FAILURE;
    }
    System.exit(exitCode);
  }

  /** Returns the configured parser. */
  public static CommandLine createCommandLine() {
    var commandLine = new CommandLine(new FenceCacheCommand());
    for (CommandProvider provider : ServiceLoader.load(CommandProvider.class)) {
      provider.getCommandClasses().forEach(commandLine::addSubcommand);
    }
    CommandLine.IParameterExceptionHandler usageHandler =
        commandLine.getParameterExceptionHandler();
    return commandLine
        // A key or value can start with "@".
        .setExpandAtFiles(false)
        // Otherwise the value "-half" would be read as -h and further letters.
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(ByteSize.class, FenceCacheCommand::parseByteSize)
        .registerConverter(Charset.class, FenceCacheCommand::parseCharset)
        .registerConverter(String.class, FenceCacheCommand::checkText)
        .setExecutionStrategy(FenceCacheCommand::runCommand)
        .setParameterExceptionHandler(
            (error, arguments) -> {
              if (arguments.length > 0 && isMissingTool(commandLine, arguments[0])) {
                commandLine.getErr().println(describeMissingTool(arguments[0]));
                return ExitCodes.USAGE;
              }
              String message = redactUrls(String.valueOf(error.getMessage()), List.of(arguments));
              return usageHandler.handleParseException(
                  message.equals(error.getMessage())
                      ? error
                      : new CommandLine.ParameterException(error.getCommandLine(), message),
                  arguments);
            })
        .setExecutionExceptionHandler(FenceCacheCommand::reportError);
  }

  private static boolean isMissingTool(CommandLine root, String commandName) {
    return TOOL_NAMES.contains(commandName) && !root.getSubcommands().containsKey(commandName);
  }

  private static String describeMissingTool(String commandName) {
    return "error: command=%s needs the tools archive; unpack fencecache-tools-%s.tar.gz in the directory where you unpacked this one"
        .formatted(commandName, BuildInfo.VERSION);
  }

  /** A key or value that is spelled like a help option must not look like a completed command. */
  private static int runCommand(CommandLine.ParseResult parsed) {
    // With --help, picocli does not report an unknown command.
    for (String unknownName : parsed.unmatched()) {
      CommandLine root = parsed.commandSpec().commandLine();
      if (isMissingTool(root, unknownName)) {
        root.getErr().println(describeMissingTool(unknownName));
        return ExitCodes.USAGE;
      }
    }
    int exitCode = new CommandLine.RunLast().execute(parsed);
    CommandLine command = parsed.asCommandLineList().getLast();
    CommandLine.ParseResult result = command.getParseResult();
    if ((result.isUsageHelpRequested() || result.isVersionHelpRequested())
        && !result.commandSpec().positionalParameters().isEmpty()
        && result.matchedArgs().size() + result.unmatched().size() > 1) {
      command
          .getErr()
          .println(
              "error: the command did not run; put -- before an argument that starts with a dash");
      return ExitCodes.USAGE;
    }
    return exitCode;
  }

  /** A misplaced PostgreSQL URL, which can hold a password, would be quoted as the bad argument. */
  private static String redactUrls(String message, List<String> arguments) {
    String redacted = message;
    for (String argument : arguments) {
      Matcher url = POSTGRES_URL.matcher(argument);
      if (url.find()) {
        redacted = redacted.replace(url.group(), "[redacted]");
      }
    }
    return redacted;
  }

  private static ByteSize parseByteSize(String text) {
    try {
      return ByteSize.parse(text);
    } catch (IllegalArgumentException e) {
      // For any other exception, picocli prints the names of the Java classes.
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  /** Refuses an argument in which the JVM has replaced bytes that it could not decode. */
  private static String checkText(String argument) {
    if (argument.indexOf('\uFFFD') >= 0) {
      throw new CommandLine.TypeConversionException(
          "it is not valid text in the locale's encoding; `put --file` takes a binary value");
    }
    return argument;
  }

  private static Charset parseCharset(String name) {
    Charset charset = Charset.forName(name, null);
    if (charset == null) {
      throw new CommandLine.TypeConversionException(
          "encoding=" + name + " is unknown; expected a name such as windows-1252 or UTF-16");
    }
    return charset;
  }

  private static int reportError(
      Throwable error, CommandLine command, CommandLine.ParseResult parsed) {
    Throwable cause = error.getCause();
    if (cause != null
        && (error instanceof UncheckedIOException || error instanceof CompletionException)) {
      return reportError(cause, command, parsed);
    }
    command.getErr().println("error: " + redactUrls(describeError(error), parsed.originalArgs()));
    if (error.getMessage() == null || System.getenv("FENCECACHE_DEBUG") != null) {
      error.printStackTrace(command.getErr());
    }
    return error instanceof IllegalArgumentException || error instanceof FileSystemException
        ? ExitCodes.USAGE
        : ExitCodes.FAILURE;
  }

  private static String describeError(Throwable error) {
    return switch (error) {
      case NoSuchFileException missing -> "path=" + missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "path=" + denied.getFile() + ": permission denied";
      case FileAlreadyExistsException existing -> "path=" + existing.getFile() + " already exists";
      case Throwable _ when isCausedByJsonParser(error) ->
          PARSER_DETAIL.matcher(String.valueOf(error.getMessage())).replaceFirst("");
      default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
    };
  }

  private static boolean isCausedByJsonParser(Throwable error) {
    Throwable cause = error.getCause();
    return cause instanceof JsonProcessingException
        || (cause != null && isCausedByJsonParser(cause));
  }
}
