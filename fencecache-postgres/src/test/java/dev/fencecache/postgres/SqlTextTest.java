package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Scans the module's SQL for forms that some databases refuse. */
class SqlTextTest {
  private static final Pattern PARENTHESES = Pattern.compile("\\([^()]*\\)");

  private static List<String> listMatches(String directory, String regex) throws IOException {
    var matches = new ArrayList<String>();
    try (Stream<Path> paths = Files.walk(Path.of(directory))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        String text = Files.readString(path).replaceAll("-- .*", "");
        Pattern.compile(regex)
            .matcher(text)
            .results()
            .map(MatchResult::group)
            .forEach(matches::add);
      }
    }
    return matches;
  }

  /** Removes the subqueries, and what follows the end of an enclosing one. */
  private static String removeSubqueries(String statement) {
    String shorter = PARENTHESES.matcher(statement).replaceAll("");
    return shorter.equals(statement) ? statement.split("\\)", 2)[0] : removeSubqueries(shorter);
  }

  /** The library safeupdate refuses the others. */
  @Test
  void givesEveryUpdateAndDeleteWhereClause() throws IOException {
    assertThat(
            listMatches("src/main", "(?s)(UPDATE|DELETE FROM) fencecache\\.(?=(.*?(;|\\$\\$)))\\2"))
        .isNotEmpty()
        .allSatisfy(statement -> assertThat(removeSubqueries(statement)).contains("WHERE"));
  }

  /** With {@code standard_conforming_strings=off}, the others fail or change their meaning. */
  @Test
  void hasBackslashesOnlyInEscapeStrings() throws IOException {
    assertThat(listMatches("src/main/resources", "(U&|E)?'[^']*'"))
        .isNotEmpty()
        .noneMatch(text -> text.startsWith("U&") || (text.startsWith("'") && text.contains("\\")));
  }
}
