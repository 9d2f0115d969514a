package dev.fencecache.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.postgres.BulkWriter;
import dev.fencecache.postgres.failover.CommitGuard;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.PrimaryLocator;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL tables that an import writes. Not thread-safe. */
final class PostgresTarget implements AutoCloseable {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final String HEX_PREFIX = "\\x";

  /** The rows of a transaction, which are read again for each attempt. */
  interface ChunkSource {
    void readChunks(Consumer<List<Row>> consumer) throws IOException;
  }

  private interface SqlAction {
    void run() throws SQLException;
  }

  private final Duration retryTimeout;
  private final JdbcUrl url;
  private final BulkWriter writer;

  PostgresTarget(Deployment deployment, Duration timeout) {
    retryTimeout = timeout;
    PrimaryLocator locator =
        PostgresConfig.loadSettings(deployment, Role.PRIMARY_GROUP).createLocator();
    Instance primary = locator.findPrimary();
    url = primary.url();
    try {
      writer = new BulkWriter(new CommitGuard(locator, primary), timeout);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  /** Returns the field for a CSV cell, which it reads as {@code COPY} does. */
  Object convertCell(long lineNumber, String key, String columnName, @Nullable String cell) {
    BulkWriter.Column column = findColumn(key, columnName);
    if (cell == null && column != null) {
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

  /** See {@link BulkWriter#findValueColumn}. */
  @Nullable String findValueColumn(String key) {
    return writer.findValueColumn(Key.of(key));
  }

  /** Returns the error for a record that has the table's value column among its fields. */
  static InputException createWholeRecordError(long lineNumber, String valueColumn) {
    return new InputException(
        lineNumber,
        "the table stores each value in its column \"%1$s\", which the whole record would replace; pass --value-column=%1$s"
            .formatted(valueColumn));
  }

  /** Returns the bytes that {@code COPY} stores for a CSV cell of a {@code bytea} column. */
  static byte[] decodeBytea(long lineNumber, @Nullable String cell) {
    if (cell == null) {
      throw new InputException(
          lineNumber,
          "an empty cell is NULL, which a value cannot be; write \"\" for an empty value");
    } else if (!cell.contains("\\")) {
      return cell.getBytes(UTF_8);
    } else if (cell.startsWith(HEX_PREFIX)) {
      try {
        return HexFormat.of().parseHex(cell, HEX_PREFIX.length(), cell.length());
      } catch (IllegalArgumentException e) {
        throw new InputException(lineNumber, "the bytea cell is not valid hexadecimal", e);
      }
    }
    throw new InputException(
        lineNumber,
        "a backslash in a bytea cell starts an escape; write the cell as \\x and hexadecimal digits,"
            + " or import the text from JSON Lines");
  }

  /** Returns null unless the values of the key's table are rows as JSON that have this column. */
  BulkWriter.@Nullable Column findColumn(String key, String columnName) {
    try {
      return writer.findColumns(Key.of(key)).get(columnName);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  /**
   * Commits all rows of {@code source} in one transaction, or none. After a conflict with another
   * session, it releases its locks and starts again.
   *
   * @throws InputException for a row that its table refuses
   */
  void commitRows(ChunkSource source) throws IOException {
    Long firstConflictNanos = null;
    while (true) {
      try {
        source.readChunks(this::addRows);
        runAction(writer::commit);
        return;
      } catch (IllegalStateException e) {
        firstConflictNanos = Objects.requireNonNullElse(firstConflictNanos, System.nanoTime());
        if (!(e.getCause() instanceof SQLException cause && BulkWriter.isConflict(cause))
            || System.nanoTime() - firstConflictNanos > retryTimeout.toNanos()) {
          throw e;
        }
        runAction(writer::rollBack);
      }
    }
  }

  /** Commits {@code rows} in a transaction of their own, and returns the completed outcome. */
  CompletableFuture<?> commitBatch(List<Row> rows) {
    try {
      commitRows(consumer -> consumer.accept(rows));
      return CompletableFuture.completedFuture(true);
    } catch (IOException | InputException | IllegalStateException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Returns whether the transaction that failed with {@code error} may be committed. */
  static boolean hasUnknownOutcome(Throwable error) {
    return error.getCause() instanceof BulkWriter.UnknownOutcomeException;
  }

  private void addRows(List<Row> rows) {
    BulkWriter.Refusal refusal;
    try {
      refusal =
          writer.addWrites(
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
    runAction(writer::close);
  }

  private void runAction(SqlAction action) {
    try {
      action.run();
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
        "cannot write to PostgreSQL at " + url + ": " + Sql.describeFailure(cause), cause);
  }
}
