package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;

/**
 * Finds the unique violations that a {@link WriteValidator} misses if it needs several
 * transactions. Not thread-safe.
 *
 * <p>A first pass over the batches computes their index entries without writing. It ignores
 * defaults, generated columns and triggers, so a second pass has PostgreSQL confirm each duplicate.
 */
public final class UniqueIndexCheck {
  /** Per index. A trigger can resolve a duplicate in every row. */
  private static final int MAX_DUPLICATE_COUNT = 100;

  /** Has the parameters of {@code format} in {@link #INDEX_QUERY}. An absent entry has hash 0. */
  private static final String ENTRY_QUERY_FORMAT =
      """
      SELECT coalesce((SELECT hash_record_extended(ROW(%1$s), 0) FROM (SELECT n.*) n WHERE %2$s), 0) AS new_hash,
             coalesce((SELECT hash_record_extended(ROW(%1$s), 0) FROM (SELECT t.*) o WHERE %2$s), 0) AS old_hash,
             (SELECT EXISTS (SELECT FROM %3$s s WHERE ROW(%1$s) = ROW(e.*) AND %2$s OFFSET 0)
                FROM (SELECT %1$s FROM (SELECT n.*) n) e) AS is_stored
        FROM unnest(?::text[], ?::bytea[]) WITH ORDINALITY w (primary_key, value)
        LEFT JOIN %3$s t ON %4$s,
             LATERAL (SELECT %5$s) k (%6$s),
             jsonb_populate_record(t.*, convert_from(w.value, 'UTF8')::jsonb || to_jsonb(k.*)) n
       ORDER BY w.ordinality
      """;

  /** Omits an index with a question mark, which the driver can take for a parameter. */
  private static final String INDEX_QUERY =
      """
      SELECT indexrelid::bigint AS id,
             format(?, expressions,
                    format('(%s) AND (%L OR ROW(%s) IS NOT NULL)',
                           coalesce(pg_get_expr(indpred, indrelid), 'true'), indnullsnotdistinct, expressions),
                    indrelid::regclass, fencecache.match_key(c), c.key_values,
                    fencecache.list_key_columns(c, '')) AS entry_query
        FROM fencecache.cached_table c
        JOIN pg_index ON indrelid = to_regclass(format('%I.%I', c.schema_name, c.table_name)),
             LATERAL (SELECT string_agg(pg_get_indexdef(indexrelid, n, false), ', ')
                        FROM generate_series(1, indnkeyatts) n) e (expressions)
       WHERE c.key_prefix = ? AND c.value_column IS NULL AND indisunique AND NOT indisprimary
         AND strpos(pg_get_indexdef(indexrelid), '?') = 0
      """;

  private static final String INDEX_NAME_QUERY =
      """
      SELECT true FROM pg_class
       WHERE relname = ? AND ?::bigint::oid IN (SELECT oid UNION SELECT relid::oid FROM pg_partition_ancestors(oid))
      """;

  private static final class UniqueIndex {
    final long id;
    final String entryQuery;
    final Map<Long, Key> keysByNewHash = new HashMap<>();
    final Set<Long> oldHashes = new HashSet<>();
    int duplicateCount;

    UniqueIndex(Row row) {
      id = row.getLong("id");
      entryQuery = row.getString("entry_query");
    }
  }

  /** A null {@code earlierKey} stands for a stored row that no earlier write changes. */
  private record Duplicate(long indexId, @Nullable Key earlierKey) {}

  private record TableWrite(String primaryKey, Write write) {}

  private final WriteValidator validator;
  private final Connection connection;
  private final TableCatalog catalog;
  private final Map<String, List<UniqueIndex>> indexesByPrefix = new HashMap<>();
  private final Map<Key, List<Duplicate>> duplicatesByKey = new HashMap<>();
  private final Set<Key> earlierKeys = new HashSet<>();
  private final Map<Key, Write> earlierWrites = new HashMap<>();

  UniqueIndexCheck(WriteValidator validator, Connection connection, TableCatalog catalog) {
    this.validator = validator;
    this.connection = connection;
    this.catalog = catalog;
  }

  /** The first pass. No key may occur twice in the batches. */
  public void collectDuplicates(List<Write> writes) throws SQLException {
    var writesByPrefix = new HashMap<String, List<TableWrite>>();
    for (Write write : writes) {
      TableCatalog.RowAddress address = catalog.resolveKey(write.key());
      if (address != null) {
        writesByPrefix
            .computeIfAbsent(address.table().keyPrefix(), _ -> new ArrayList<>())
            .add(new TableWrite(address.primaryKey(), write));
      }
    }
    for (var entry : writesByPrefix.entrySet()) {
      for (UniqueIndex index : findIndexes(entry.getKey())) {
        collectIndexDuplicates(index, entry.getValue());
      }
    }
  }

  /** The second pass, over the same batches. Returns the first violation, if any. */
  public WriteValidator.@Nullable Refusal confirmDuplicates(List<Write> writes)
      throws SQLException {
    for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
      Write write = writes.get(writeIndex);
      if (earlierKeys.contains(write.key())) {
        earlierWrites.put(write.key(), write);
      }
      for (Duplicate duplicate : duplicatesByKey.getOrDefault(write.key(), List.of())) {
        SQLException failure =
            validator.findFailureAfter(earlierWrites.get(duplicate.earlierKey()), write);
        if (failure != null && isViolationOfIndex(failure, duplicate.indexId())) {
          return new WriteValidator.Refusal(writeIndex, Sql.describeFailure(failure));
        }
      }
    }
    return null;
  }

  private List<UniqueIndex> findIndexes(String keyPrefix) throws SQLException {
    List<UniqueIndex> indexes = indexesByPrefix.get(keyPrefix);
    if (indexes == null) {
      indexes =
          queryRows(INDEX_QUERY, ENTRY_QUERY_FORMAT, keyPrefix).stream()
              .map(UniqueIndex::new)
              .toList();
      indexesByPrefix.put(keyPrefix, indexes);
    }
    return indexes;
  }

  private void collectIndexDuplicates(UniqueIndex index, List<TableWrite> writes)
      throws SQLException {
    List<Row> entries;
    try {
      entries =
          queryRows(
              "SET LOCAL jit = off; SET LOCAL enable_seqscan = off; " + index.entryQuery,
              writes.stream().map(TableWrite::primaryKey).toArray(String[]::new),
              writes.stream().map(write -> write.write().value()).toArray(byte[][]::new));
    } catch (SQLException e) {
      // A commit parses some types differently, and needs no hash function or other column's grant.
      if (Sql.hasState(e, "0A", "22", "23", "42", "54", "P0", "XX000")) {
        return;
      }
      throw e;
    }
    entries.forEach(entry -> index.oldHashes.add(entry.getLong("old_hash")));
    for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
      Row entry = entries.get(writeIndex);
      long hash = entry.getLong("new_hash");
      if (hash == 0 || index.duplicateCount == MAX_DUPLICATE_COUNT) {
        continue;
      }
      Key key = writes.get(writeIndex).write().key();
      Key earlierKey = index.keysByNewHash.put(hash, key);
      if (earlierKey != null) {
        earlierKeys.add(earlierKey);
      } else if (!entry.isTrue("is_stored") || index.oldHashes.contains(hash)) {
        continue;
      }
      index.duplicateCount++;
      duplicatesByKey
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(new Duplicate(index.id, earlierKey));
    }
  }

  /** An omitted write can have resolved a violation of another index. */
  private boolean isViolationOfIndex(SQLException failure, long indexId) throws SQLException {
    return Sql.hasState(failure, "23505")
        && failure.getCause() instanceof PSQLException cause
        && cause.getServerErrorMessage() != null
        && !queryRows(
                INDEX_NAME_QUERY,
                String.valueOf(cause.getServerErrorMessage().getConstraint()),
                indexId)
            .isEmpty();
  }

  private List<Row> queryRows(String sql, Object... parameters) throws SQLException {
    try {
      return Sql.queryRows(connection, sql, parameters);
    } finally {
      connection.rollback();
    }
  }
}
