package dev.fencecache.cli.importing;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.postgres.UniqueIndexCheck;
import dev.fencecache.postgres.WriteValidator;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an import needs to know of the PostgreSQL tables that it writes. Not thread-safe. */
final class PostgresTarget implements AutoCloseable {
  private static final JsonFactory FACTORY = new JsonFactory();

  private interface BatchCheck {
    WriteValidator.@Nullable Refusal findRefusal(List<Write> writes) throws SQLException;
  }

  private final JdbcUrl url;
  private final WriteValidator validator;

  PostgresTarget(Deployment deployment, Duration timeout) {
    url = PostgresConfig.findPrimary(deployment).url();
    try {
      validator = new WriteValidator(url, timeout);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  /** Returns the field for a CSV cell, which it reads as {@code COPY} does. */
  Object convertCell(long lineNumber, String key, String columnName, @Nullable String cell) {
    WriteValidator.Column column = findColumn(key, columnName);
    if (cell == null && column != null && column.isNullable()) {
      return new RawValue("null");
    }
    String text = Objects.requireNonNullElse(cell, "");
    if (column == null || !column.isJson()) {
      return text;
    }
    if (!isJson(text)) {
      throw new InputException(
          lineNumber, "the cell of the JSON column \"" + columnName + "\" is not valid JSON");
    }
    if (text.strip().equals("null")) {
      throw new InputException(
          lineNumber,
          "a commit cannot store a JSON null in the column \""
              + columnName
              + "\"; leave the cell empty for SQL NULL");
    }
    return new RawValue(text);
  }

  /** Returns null unless the values of the key's table are rows as JSON that have this column. */
  WriteValidator.@Nullable Column findColumn(String key, String columnName) {
    try {
      return validator.findColumns(Key.of(key)).get(columnName);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  /** Throws {@link InputException} for a row that its table would refuse. */
  void validateRows(Importer importer) throws IOException {
    importer.readBatches(rows -> validateBatch(rows, validator::validateWrites));
    UniqueIndexCheck check;
    try {
      check = validator.endValidation();
    } catch (SQLException e) {
      throw createError(e);
    }
    if (check != null) {
      importer.readBatches(
          rows ->
              validateBatch(
                  rows,
                  writes -> {
                    check.collectDuplicates(writes);
                    return null;
                  }));
      importer.readBatches(rows -> validateBatch(rows, check::confirmDuplicates));
    }
  }

  private void validateBatch(List<Row> rows, BatchCheck check) {
    WriteValidator.Refusal refusal;
    try {
      refusal =
          check.findRefusal(
              rows.stream()
                  .map(row -> new Write(Key.of(row.key()), row.value(), Write.ANY_VERSION))
                  .toList());
    } catch (SQLException e) {
      throw createError(e);
    }
    if (refusal != null) {
      throw new InputException(rows.get(refusal.writeIndex()).lineNumber(), refusal.reason());
    }
  }

  @Override
  public void close() {
    try {
      validator.close();
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  private static boolean isJson(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }

  private IllegalStateException createError(SQLException cause) {
    return new IllegalStateException(
        "cannot validate the rows in PostgreSQL at " + url + ": " + Sql.describeFailure(cause),
        cause);
  }
}
