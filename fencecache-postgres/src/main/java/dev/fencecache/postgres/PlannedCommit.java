package dev.fencecache.postgres;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.postgres.CommitStatement.Request;
import dev.fencecache.postgres.CommitStatement.Result;
import dev.fencecache.postgres.jdbc.IsolationLevel;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedTable;
import dev.fencecache.postgres.schema.TableCatalog;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGobject;

/**
 * Applies a transaction of one write with a prepared statement for its table and fields; see {@code
 * planned.sql}. The server verifies each plan, so an outdated one only fails its attempt.
 * Thread-safe.
 */
final class PlannedCommit {
  private static final int MAX_PLAN_COUNT = 1024;

  /** After this time a write finds out again whether its table allows a plan. */
  private static final Duration ABSENT_PLAN_LIFETIME = Duration.ofSeconds(10);

  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();

  private static final String PLAN_QUERY =
      Sql.wrapInTransaction(
          "SELECT statement, plan::text, (plan).runs_user_code FROM fencecache.plan_write(?, CASE WHEN NOT ? THEN ?::text[] END)");

  private static final String BEGIN_SQL =
      """
      SELECT set_config('lock_timeout', ?, true), set_config('fencecache.planned_result', '', true),
             fencecache.begin_planned_write(%s, ?::text[]), fencecache.use_role_settings();
      """
          .formatted(ApiWrite.ROW_SQL);

  private static final String FINISH_SQL =
      """
      ; SET CONSTRAINTS ALL IMMEDIATE;
      SELECT fencecache.use_own_settings();
      SELECT * FROM fencecache.finish_planned_write(%s, ?::fencecache.write_plan, ?::uuid, %s)
      """
          .formatted(ApiWrite.ROW_SQL, Receipt.MAX_INDIRECT_KEY_COUNT + 2);

  private record Shape(
      String definitionId, String keyPrefix, boolean isDelete, List<String> fieldNames) {}

  /**
   * The transaction for one shape.
   *
   * @param sql null if the shape has no plan
   * @param inputs a {@code fencecache.write_plan}
   * @param runsUserCode whether the row is compared with the value again, after the triggers
   */
  private record Plan(
      @Nullable String sql, String inputs, boolean runsUserCode, long createdAtNanos) {}

  private final Map<Shape, Plan> plans = new ConcurrentHashMap<>();
  private final Clock clock;

  PlannedCommit(Clock clock) {
    this.clock = clock;
  }

  /**
   * Returns the result of an applied write, or null if nothing has changed and it has no outcome.
   */
  @Nullable Result tryApplyTransaction(
      Connection connection,
      TableCatalog catalog,
      Request request,
      long lockTimeoutMillis,
      Duration requestRetention)
      throws SQLException {
    if (request.transaction().writes().size() != 1
        || !request.hasWrites()
        || catalog.defaultIsolation() != IsolationLevel.READ_COMMITTED) {
      return null;
    }
    ApiWrite write = ApiWrite.listWrites(catalog, List.of(request), requestRetention).getFirst();
    Shape shape = findShape(catalog, write);
    if (shape == null) {
      return null;
    }
    Plan plan = loadPlan(connection, shape);
    if (plan.sql == null) {
      return null;
    }
    var parameters = new ArrayList<@Nullable Object>();
    List<@Nullable Object> rowParameters = write.listRowParameters();
    parameters.add(Long.toString(lockTimeoutMillis));
    parameters.addAll(rowParameters);
    parameters.add(shape.fieldNames.toArray(String[]::new));
    parameters.add(write.getAddress().primaryKey());
    parameters.add(write.write().value());
    parameters.add(write.write().expectedVersion());
    parameters.addAll(plan.runsUserCode ? rowParameters : write.omitValue().listRowParameters());
    parameters.add(plan.inputs);
    parameters.add(catalog.definitionId());
    parameters.replaceAll(parameter -> parameter == null ? createNullText() : parameter);
    try {
      return CommitStatement.runTransaction(
              connection,
              plan.sql,
              parameters,
              List.of(write),
              results ->
                  CommitStatement.decodeResults(
                      catalog, List.of(write), results.getLast(), results.getLast()))
          .stream()
          .findFirst()
          .orElse(null);
    } catch (SQLException e) {
      plans.remove(shape);
      throw e;
    }
  }

  /**
   * A Java null has no type, so the driver would have its statement described, and from then on
   * wait for the server before and after it.
   */
  private static PGobject createNullText() {
    var parameter = new PGobject();
    parameter.setType("text");
    return parameter;
  }

  private Plan loadPlan(Connection connection, Shape shape) throws SQLException {
    long nowNanos = clock.readNanos();
    Plan plan = plans.get(shape);
    if (plan != null
        && (plan.sql != null || nowNanos - plan.createdAtNanos < ABSENT_PLAN_LIFETIME.toNanos())) {
      return plan;
    }
    List<Row> rows =
        Sql.queryRows(
            connection,
            PLAN_QUERY,
            shape.keyPrefix,
            shape.isDelete,
            shape.fieldNames.toArray(String[]::new));
    plan =
        rows.isEmpty()
            ? new Plan(null, "", /* runsUserCode= */ false, nowNanos)
            : new Plan(
                Sql.wrapInTransaction(
                    BEGIN_SQL + rows.getFirst().getString("statement") + FINISH_SQL),
                rows.getFirst().getString("plan"),
                rows.getFirst().isTrue("runs_user_code"),
                nowNanos);
    if (plans.size() >= MAX_PLAN_COUNT) {
      plans.clear();
    }
    plans.put(shape, plan);
    return plan;
  }

  /** Returns null for a reserved row, and for a value whose fields only the server can tell. */
  private static @Nullable Shape findShape(TableCatalog catalog, ApiWrite write) {
    CachedTable table = write.getAddress().table();
    byte[] value = write.write().value();
    List<String> fieldNames =
        value == null || table.valueColumn() != null ? List.of() : parseFieldNames(value);
    return fieldNames == null || table.equals(CachedTable.RESERVED)
        ? null
        : new Shape(catalog.definitionId(), table.keyPrefix(), value == null, fieldNames);
  }

  private static @Nullable List<String> parseFieldNames(byte[] value) {
    try (JsonParser parser = JSON_FACTORY.createParser(value)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      var fieldNames = new ArrayList<String>();
      for (String name; (name = parser.nextFieldName()) != null; ) {
        fieldNames.add(name);
        parser.nextToken();
        parser.skipChildren();
      }
      return fieldNames;
    } catch (IOException e) {
      return null;
    }
  }
}
