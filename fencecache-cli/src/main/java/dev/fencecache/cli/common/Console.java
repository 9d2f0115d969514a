package dev.fencecache.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.FormatMethod;
import dev.fencecache.server.admin.Json;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A mixin that gives a command its output streams, which tests replace. */
@Command
public final class Console {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  /** Returns {@code text} in a form that cannot move the cursor or change a terminal's state. */
  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted(match.group().codePointAt(0)));
  }

  public PrintWriter getOut() {
    return Objects.requireNonNull(command).commandLine().getOut();
  }

  public PrintWriter getErr() {
    return Objects.requireNonNull(command).commandLine().getErr();
  }

  @FormatMethod
  public void printLine(String format, @Nullable Object... arguments) {
    getOut().println(String.format(Locale.ROOT, format, arguments));
  }

  public void printJsonLine(Object value) {
    getOut().println(new String(Json.formatCompact(value), UTF_8));
  }

  /** Prints rows of equal length as left-aligned columns. */
  public void printTable(List<List<String>> rows) {
    int[] widths =
        IntStream.range(0, rows.getFirst().size())
            .map(index -> rows.stream().mapToInt(row -> row.get(index).length()).max().orElse(0))
            .toArray();
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int index = 0; index < widths.length; index++) {
        line.append(row.get(index)).repeat(' ', widths[index] - row.get(index).length() + 2);
      }
      getOut().println(escapeControlCharacters(line.toString()).stripTrailing());
    }
  }
}
