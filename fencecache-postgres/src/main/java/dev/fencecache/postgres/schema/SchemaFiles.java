package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the SQL files that define the schema {@code fencecache}. */
final class SchemaFiles {
  /** Element {@code n} converts the tables and types of format {@code n} to the next format. */
  private static final List<List<String>> MIGRATION_FILES =
      List.of(
          List.of("tables.sql"),
          List.of("format-2.sql"),
          List.of("format-3.sql", "format-3-commits.sql"),
          List.of("format-4.sql", "format-4-commits.sql", "format-4-failover.sql"),
          List.of(
              "format-5.sql",
              "format-5-commits.sql",
              "format-5-failover.sql",
              "format-5-catalog.sql",
              "format-5-listings.sql",
              "format-5-fallback.sql"),
          List.of("format-6.sql", "format-6-log.sql", "format-6-failover.sql"));

  /** The functions of the current format. An upgrade drops all older ones. */
  private static final List<String> FUNCTION_FILES =
      List.of(
          "settings.sql",
          "snapshots.sql",
          "versions.sql",
          "fingerprint.sql",
          "record.sql",
          "log.sql",
          "digest.sql",
          "history.sql",
          "sharing.sql",
          "json.sql",
          "write.sql",
          "request.sql",
          "unique.sql",
          "permit.sql",
          "commit.sql",
          "planned.sql",
          "cleanup.sql",
          "guard.sql",
          "listing.sql",
          "fallback.sql",
          "install.sql");

  /** The functions that only older formats have. */
  private static final List<String> FORMER_FUNCTIONS =
      List.of(
          "compute_fingerprint",
          "get_max_write_count",
          "read_batches",
          "check_ddl",
          "create_ddl_trigger",
          "guards_all_changes",
          "has_ddl_trigger",
          "plan_truncate_triggers",
          "restore_candidates",
          "store_roles",
          "choose_write_number",
          "collect_view_versions",
          "draw_write_number",
          "find_write_number",
          "get_odd_number",
          "get_own_write_number",
          "has_overwritten_later_write",
          "has_superseded_bulk_write",
          "has_superseded_indirect_write",
          "record_write",
          "summarize_page");

  private static final Pattern CREATE_STATEMENT =
      Pattern.compile("CREATE [A-Z ]+ fencecache\\.(\\w+)");

  /** Matches what {@code pg_identify_object} prints for our objects. Users can add others. */
  private static final String OWN_IDENTITY_PATTERN = createOwnIdentityPattern();

  private SchemaFiles() {}

  static List<String> readMigrations(long fromFormatVersion) {
    return MIGRATION_FILES.stream()
        .skip(fromFormatVersion)
        .flatMap(List::stream)
        .map(SchemaFiles::readFile)
        .toList();
  }

  static List<String> readFunctions() {
    return FUNCTION_FILES.stream().map(SchemaFiles::readFile).toList();
  }

  /** Returns the file with the value of {@code OWN_IDENTITY_PATTERN}. */
  static String readFile(String fileName) {
    return readResource(fileName).replace("OWN_IDENTITY_PATTERN", OWN_IDENTITY_PATTERN);
  }

  private static String createOwnIdentityPattern() {
    Stream<String> names =
        Stream.concat(MIGRATION_FILES.stream().flatMap(List::stream), FUNCTION_FILES.stream())
            .flatMap(fileName -> CREATE_STATEMENT.matcher(readResource(fileName)).results())
            .map(match -> match.group(1));
    return Stream.concat(names, FORMER_FUNCTIONS.stream())
        .collect(
            Collectors.joining(
                "|", "^fencecache[.]((record|listing)_[0-9a-f]{32}(_begin)?|", ")([(]|$)"));
  }

  private static String readResource(String fileName) {
    try (InputStream input =
        Objects.requireNonNull(ScriptPlanner.class.getResourceAsStream(fileName))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
