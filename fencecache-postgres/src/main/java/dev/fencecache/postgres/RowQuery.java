package dev.fencecache.postgres;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.postgres.ReadStatement.Target;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedTable;
import dev.fencecache.postgres.schema.CachedView;
import dev.fencecache.postgres.schema.Definition;
import dev.fencecache.postgres.schema.KeyColumns;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads values with their versions and the last batch, in one snapshot per table or view. A failure
 * that concerns one of them is a result of its keys. Thread-safe.
 */
final class RowQuery {
  /** What one snapshot shows for a key. */
  sealed interface Result {}

  /** Each visible write to the key is in a batch. */
  record Sequenced(Answer answer) implements Result {}

  /**
   * A visible write is in no batch yet, so {@code answer.validFrom} is not known.
   *
   * @param writeId that of a row's last write; 0 for a view, whose writes commit in any order
   */
  record Unsequenced(Answer answer, Key key, long writeId) implements Result {}

  /** The key has no version yet, as after a change to its definition or tables. Read it again. */
  record Untracked(Definition definition) implements Result {}

  /**
   * The statement timed out or did not start.
   *
   * @param isLocked whether the cause was its lock timeout
   */
  record Blocked(Definition definition, String detail, boolean isLocked) implements Result {}

  /** The listing's entries are not served, for the reason {@code delay}. */
  record Behind(CachedView view, TableCatalog catalog, String primaryKey, String delay)
      implements Result {
    Key key() {
      return Key.of(view.keyPrefix() + primaryKey);
    }

    Blocked block(String cause) {
      return new Blocked(
          view, "%s %s; %s".formatted(view.describeName(), delay, cause), /* isLocked= */ false);
    }
  }

  /** The key cannot be served until someone changes the database. */
  record Refused(@Nullable Definition definition, ErrorCode code, String detail)
      implements Result {}

  /**
   * What it took to get {@code keyCount} results, at least one, of a table or view.
   *
   * @param durationNanos excludes the wait for a slot of the {@link LockTableShare}
   */
  record Measurement(
      Definition definition,
      int keyCount,
      long durationNanos,
      boolean isLocked,
      LockLimit lockLimit) {}

  /** At most {@code slotCount} statements of over {@code maxPrunedKeyCount} keys run at once. */
  record LockLimit(long slotCount, long maxPrunedKeyCount) {
    static final LockLimit NONE = new LockLimit(Long.MAX_VALUE, 0);
  }

  /** What a query has used for one table or view. The last value can exceed the byte limit. */
  private static final class QueryBudget {
    long remainingBytes;
    long slotWaitNanos;

    QueryBudget(long maxBytes) {
      remainingBytes = maxBytes;
    }

    boolean isExceeded() {
      return remainingBytes < 0;
    }
  }

  private static final String KEEP_SQL =
      Sql.wrapInTransaction(
          "SELECT fencecache.keep_view_versions(?)",
          "lock_timeout=1s",
          "synchronous_commit=off",
          "fencecache.is_own_write=on");
  private static final String FINGERPRINT_QUERY =
      Sql.wrapInTransaction(
          """
          SELECT fencecache.find_problem(fencecache.list_facts(key_prefix)) AS problem,
                 fingerprint_id::text,
                 EXISTS (SELECT FROM unnest(fingerprint) fact
                          WHERE starts_with(fact, 'the type of ')) AS has_user_type,
                 cardinality(partition_ids) AS partition_count,
                 fencecache.count_lock_slots(partition_ids) AS lock_slot_count
            FROM fencecache.installation, fencecache.cached_table,
                 LATERAL (SELECT ARRAY(
                   SELECT substring(fact FROM '#([0-9]+):[0-9]+:[0-9]+$')::oid FROM unnest(fingerprint) fact
                    WHERE fact ~ '^the storage of .*#[0-9]+:[0-9]+:[0-9]+$')) partitions (partition_ids)
           WHERE key_prefix = ? AND definition_id = ?::uuid
          """,
          "lock_timeout=1s");

  /** An undefined function, type or table. */
  private static final String[] UNDEFINED_NAME_STATES = {"42883", "42704", "42P01"};

  private static final int MAX_RETRY_COUNT = 3;
  private static final Duration PARTITION_LOCK_TIMEOUT = Duration.ofMillis(2);

  private final CatalogCache catalogCache;
  private final LockTableShare lockTableShare;
  private final Duration lockTimeout;
  private final Duration statementTimeout;
  private final boolean isIsolated;
  private final Map<Definition, ReadStatement> statements = new ConcurrentHashMap<>();

  RowQuery(CatalogCache catalogCache, Duration lockTimeout, Duration statementTimeout) {
    this(
        catalogCache, new LockTableShare(), lockTimeout, statementTimeout, /* isIsolated= */ false);
  }

  /**
   * Creates a query.
   *
   * @param isIsolated whether the query delays no other table or view. It then plans each key of a
   *     partitioned table by itself even if that is slower, to lock only that key's partition.
   */
  RowQuery(
      CatalogCache catalogCache,
      LockTableShare lockTableShare,
      Duration lockTimeout,
      Duration statementTimeout,
      boolean isIsolated) {
    this.isIsolated = isIsolated;
    this.catalogCache = catalogCache;
    this.lockTableShare = lockTableShare;
    this.lockTimeout = lockTimeout;
    this.statementTimeout = statementTimeout;
  }

  /** Omits the remaining keys of a table or view once its values exceed {@code maxBytes}. */
  Map<Key, Result> readRows(Connection connection, Collection<Key> keys, long maxBytes)
      throws SQLException {
    return readRows(connection, keys, maxBytes, _ -> {});
  }

  /** Like the other form, and passes a measurement per table or view to {@code observer}. */
  Map<Key, Result> readRows(
      Connection connection, Collection<Key> keys, long maxBytes, Consumer<Measurement> observer)
      throws SQLException {
    TableCatalog catalog = catalogCache.getCatalog();
    var primaryKeysByDefinition = new LinkedHashMap<Definition, Map<Key, @Nullable String>>();
    for (Key key : keys) {
      // For a key that names no row, a lookup of NULL yields a position and verifies the catalog.
      Definition definition = catalog.findDefinition(key);
      String primaryKey = definition == null ? null : TableCatalog.findPrimaryKey(definition, key);
      primaryKeysByDefinition
          .computeIfAbsent(
              definition == null ? CachedTable.RESERVED : definition, _ -> new LinkedHashMap<>())
          .put(key, primaryKey);
    }
    var results = new HashMap<Key, Result>();
    for (var entry : primaryKeysByDefinition.entrySet()) {
      long startNanos = System.nanoTime();
      var budget = new QueryBudget(maxBytes);
      List<Result> definitionResults =
          queryKeys(
              connection,
              catalog,
              entry.getKey(),
              new ArrayList<>(entry.getValue().values()),
              budget);
      observer.accept(
          new Measurement(
              entry.getKey(),
              definitionResults.size(),
              System.nanoTime() - startNanos - budget.slotWaitNanos,
              definitionResults.stream()
                  .anyMatch(result -> result instanceof Blocked blocked && blocked.isLocked),
              findLockLimit(entry.getKey())));
      var remaining = definitionResults.iterator();
      for (Key key : entry.getValue().keySet()) {
        if (!remaining.hasNext()) {
          break;
        }
        Result result = remaining.next();
        results.put(
            key,
            // The row may well exist, in a table that is not installed.
            result instanceof Sequenced && catalog.findDefinition(key) == null
                ? new Refused(null, ErrorCode.INVALID_REQUEST, catalog.describeInvalidKey(key))
                : result);
      }
    }
    return results;
  }

  /** Like {@link #readRows}, and then reads as much again of each table's smallest omitted rows. */
  Map<Key, Result> readSmallRows(
      Connection connection, Collection<Key> keys, long maxBytes, Consumer<Measurement> observer)
      throws SQLException {
    Map<Key, Result> results = readRows(connection, keys, maxBytes, observer);
    var omittedKeysByTable = new HashMap<CachedTable, List<Key>>();
    for (Key key : keys) {
      if (!results.containsKey(key)
          && catalogCache.getCatalog().findDefinition(key) instanceof CachedTable table) {
        omittedKeysByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(key);
      }
    }
    for (var entry : omittedKeysByTable.entrySet()) {
      var primaryKeys = new ArrayList<@Nullable String>();
      entry
          .getValue()
          .forEach(key -> primaryKeys.add(TableCatalog.findPrimaryKey(entry.getKey(), key)));
      long[] sizes = RowSizes.estimateSizes(connection, entry.getKey(), primaryKeys);
      List<Key> sortedKeys =
          IntStream.range(0, sizes.length)
              .boxed()
              .sorted(Comparator.comparingLong(index -> sizes[index]))
              .map(index -> entry.getValue().get(index))
              .toList();
      results.putAll(readRows(connection, sortedKeys, maxBytes, observer));
    }
    return results;
  }

  /** Returns the duration of a statement that reads no row of {@code definition}. */
  long measureFixedCost(Connection connection, Definition definition) throws SQLException {
    var budget = new QueryBudget(0);
    long startNanos = System.nanoTime();
    queryKeys(
        connection, catalogCache.getCatalog(), definition, Collections.singletonList(null), budget);
    return System.nanoTime() - startNanos - budget.slotWaitNanos;
  }

  private LockLimit findLockLimit(Definition definition) {
    ReadStatement statement = statements.get(definition);
    return statement == null
        ? LockLimit.NONE
        : new LockLimit(
            statement.getTarget().lockSlotCount(), statement.getTarget().getMaxPrunedKeyCount());
  }

  /** Returns a result per primary key, until {@code budget} is exceeded. */
  private List<Result> queryKeys(
      Connection connection,
      TableCatalog catalog,
      Definition definition,
      List<@Nullable String> primaryKeys,
      QueryBudget budget)
      throws SQLException {
    if (budget.isExceeded()) {
      return List.of();
    }
    ReadStatement statement = statements.get(definition);
    for (int retryCount = 0; ; retryCount++) {
      SQLException failure = null;
      try {
        List<Result> results;
        if (statement == null) {
          results = List.of();
        } else if (isIsolated
            ? statement.getTarget().partitionCount() > 0
            : primaryKeys.size() <= statement.getTarget().getMaxPrunedKeyCount()) {
          results =
              runPrunedStatements(
                  connection, statement.getTarget(), catalog, definition, primaryKeys, budget);
        } else {
          long waitStartNanos = System.nanoTime();
          Runnable releaseSlot = lockTableShare.acquireSlot(statement.getTarget().lockSlotCount());
          budget.slotWaitNanos += System.nanoTime() - waitStartNanos;
          try {
            results = runStatement(connection, statement, catalog, definition, primaryKeys, budget);
          } finally {
            releaseSlot.run();
          }
        }
        if (!results.isEmpty()) {
          return results;
        }
      } catch (SQLException e) {
        // Data exceptions, undefined objects, missing privileges, size limits, the two timeouts,
        // and the errors of extensions.
        if (!Sql.hasState(e, "22", "3F", "42", "54", "55P03", "57014", "XX000")) {
          throw e;
        }
        Sql.runStatements(connection, "ROLLBACK");
        if (Sql.hasState(e, "55", "57")) {
          return Collections.nCopies(primaryKeys.size(), createBlocked(definition, e));
        }
        failure = e;
      }
      List<Row> rows =
          Sql.queryRows(
              connection, FINGERPRINT_QUERY, definition.keyPrefix(), catalog.definitionId());
      if (rows.isEmpty()) {
        return Collections.nCopies(primaryKeys.size(), new Untracked(definition));
      }
      Row fingerprint = rows.getFirst();
      var target =
          new Target(
              definition,
              fingerprint.getString("fingerprint_id"),
              fingerprint.isTrue("has_user_type"),
              fingerprint.getLong("partition_count"),
              fingerprint.getLong("lock_slot_count"),
              /* loadsIndexes= */ (statement != null && statement.getTarget().loadsIndexes())
                  || (failure != null && Sql.hasState(failure, UNDEFINED_NAME_STATES)));
      if (retryCount == MAX_RETRY_COUNT
          || (statement != null && statement.getTarget().equals(target))) {
        if (failure != null
            && Sql.hasState(failure, "22", "54", "XX000")
            && primaryKeys.stream().anyMatch(Objects::nonNull)
            && queryKeys(connection, catalog, definition, Collections.singletonList(null), budget)
                    .getFirst()
                instanceof Sequenced) {
          return bisectKeys(connection, catalog, definition, primaryKeys, budget, failure);
        }
        return Collections.nCopies(
            primaryKeys.size(), explainFailure(definition, fingerprint, failure));
      }
      statement = createStatement(target, KeyColumns::createCondition, lockTimeout);
      statements.put(definition, statement);
    }
  }

  private static Blocked createBlocked(Definition definition, SQLException timeout) {
    return new Blocked(
        definition,
        definition.describeName() + ": " + Sql.describeFailure(timeout),
        Sql.hasState(timeout, "55P03"));
  }

  /**
   * Like {@link #runStatement}. It waits for the tables themselves, but not for a partition, whose
   * lock would delay the keys of the others.
   */
  private List<Result> runPrunedStatements(
      Connection connection,
      Target target,
      TableCatalog catalog,
      Definition definition,
      List<@Nullable String> primaryKeys,
      QueryBudget budget)
      throws SQLException {
    if (isIsolated) {
      ReadStatement tableStatement =
          createStatement(target, key -> key.createConstantCondition(null), lockTimeout);
      runStatement(
          connection, tableStatement, catalog, definition, Collections.singletonList(null), budget);
    }
    var results = new ArrayList<Result>();
    for (String primaryKey : primaryKeys) {
      ReadStatement statement =
          createStatement(
              target, key -> key.createConstantCondition(primaryKey), PARTITION_LOCK_TIMEOUT);
      try {
        List<Result> keyResults =
            runStatement(
                connection,
                statement,
                catalog,
                definition,
                Collections.singletonList(primaryKey),
                budget);
        if (keyResults.isEmpty()) {
          return keyResults;
        }
        results.addAll(keyResults);
      } catch (SQLException e) {
        if (!Sql.hasState(e, "55P03")) {
          throw e;
        }
        Sql.runStatements(connection, "ROLLBACK");
        results.add(createBlocked(definition, e));
      }
      if (budget.isExceeded()) {
        break;
      }
    }
    return results;
  }

  /** Refuses only the keys whose rows make an otherwise valid statement fail. */
  private List<Result> bisectKeys(
      Connection connection,
      TableCatalog catalog,
      Definition definition,
      List<@Nullable String> primaryKeys,
      QueryBudget budget,
      SQLException failure)
      throws SQLException {
    if (primaryKeys.size() == 1) {
      return List.of(
          new Refused(
              definition,
              ErrorCode.INVALID_REQUEST,
              "a value of %s cannot be read: %s"
                  .formatted(definition.describeName(), Sql.describeFailure(failure))));
    }
    int middleIndex = primaryKeys.size() / 2;
    var results =
        new ArrayList<>(
            queryKeys(
                connection, catalog, definition, primaryKeys.subList(0, middleIndex), budget));
    results.addAll(
        queryKeys(
            connection,
            catalog,
            definition,
            primaryKeys.subList(middleIndex, primaryKeys.size()),
            budget));
    return results;
  }

  /** Returns no result unless the statement's fingerprint describes the catalog. */
  private static List<Result> runStatement(
      Connection connection,
      ReadStatement statement,
      TableCatalog catalog,
      Definition definition,
      List<@Nullable String> primaryKeys,
      QueryBudget budget)
      throws SQLException {
    List<Row> rows =
        statement.queryRows(connection, catalog.definitionId(), primaryKeys, budget.remainingBytes);
    if (rows.isEmpty()) {
      return List.of();
    }
    int templateFlags = catalog.getTemplateFlags(definition);
    var results = new Result[rows.size()];
    var returnedKeys = new ArrayList<String>();
    for (Row row : rows) {
      int index = (int) row.getLong("index") - 1;
      String primaryKey = primaryKeys.get(index);
      byte[] value = row.findBytes("value");
      budget.remainingBytes -= value == null ? 0 : value.length;
      // The key is present although its version is marked for collection.
      boolean hasReturned = value != null && row.isTrue("is_collectable");
      if (hasReturned) {
        returnedKeys.add(definition.keyPrefix() + primaryKey);
      }
      if (definition instanceof CachedView view && primaryKey != null && !row.isNull("delay")) {
        results[index] = new Behind(view, catalog, primaryKey, row.getString("delay"));
      } else if (hasReturned || row.isTrue("follows_history")) {
        // A write that follows the end of a history gets its version from the next one.
        results[index] = new Untracked(definition);
      } else {
        results[index] = decodeResult(definition, templateFlags, primaryKey, row);
      }
    }
    if (!returnedKeys.isEmpty()) {
      Sql.runStatements(connection, KEEP_SQL, (Object) returnedKeys.toArray(new String[0]));
    }
    return List.of(results);
  }

  private static Result explainFailure(
      Definition definition, Row fingerprint, @Nullable SQLException failure) {
    String problem = fingerprint.findString("problem");
    if (problem == null && failure != null) {
      problem = Sql.describeFailure(failure);
    }
    return problem == null
        ? new Untracked(definition)
        : new Refused(
            definition,
            ErrorCode.NOT_SERVED,
            "keys=%s* are not served: %s; run \"fencecache postgres check\""
                .formatted(definition.keyPrefix(), problem));
  }

  static Result decodeResult(
      Definition definition, int templateFlags, @Nullable String primaryKey, Row row) {
    byte[] value = row.findBytes("value");
    long version = value == null ? Answer.NO_VERSION : row.getLong("version");
    if (value != null
        && definition instanceof CachedView view
        && view.hasTemplates()
        && value.length <= Limits.MAX_VALUE_BYTES) {
      try {
        value = TemplateEncoder.encodeTemplate(value, templateFlags);
      } catch (IllegalArgumentException e) {
        return new Refused(
            definition,
            ErrorCode.INVALID_REQUEST,
            "a reference of " + definition.describeName() + ": " + e.getMessage());
      }
      version = ViewTemplate.markVersion(version);
    }
    if (value != null && value.length > Limits.MAX_VALUE_BYTES) {
      return new Refused(
          definition,
          ErrorCode.INVALID_REQUEST,
          "a value of %s exceeds value_bytes=%d; cache fewer columns%s"
              .formatted(
                  definition.describeName(),
                  Limits.MAX_VALUE_BYTES,
                  definition instanceof CachedView ? " or rows" : ""));
    }
    long position = row.getLong("position");
    var answer = new Answer(row.getLong("history_id"), value, version, position, position);
    return !row.isNull("unsequenced_id")
        ? new Unsequenced(
            answer,
            Key.of(definition.keyPrefix() + primaryKey),
            definition instanceof CachedView ? 0 : row.getLong("unsequenced_id"))
        : new Sequenced(answer);
  }

  private ReadStatement createStatement(
      Target target, Function<KeyColumns, String> conditionFactory, Duration statementLockTimeout) {
    return new ReadStatement(target, conditionFactory, statementLockTimeout, statementTimeout);
  }
}
