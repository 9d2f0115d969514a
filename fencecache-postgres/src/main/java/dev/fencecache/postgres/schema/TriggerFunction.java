package dev.fencecache.postgres.schema;

import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Definition.Source;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates the body of the function that records one table's writes, for every definition that
 * reads the table. It computes keys from the old and the new row alone.
 *
 * <p>The function runs with its owner's rights and the writer's {@code search_path}, because
 * setting that costs a quarter of its time. Every type, function and operator in it must therefore
 * be schema-qualified, and it must not cast a column, since users can define casts.
 */
final class TriggerFunction {
  /** Allows for a million rows that each write three keys. */
  private static final int MAX_TRANSACTION_WRITE_COUNT = 3_000_000;

  /** One row in about this many checks a size limit. It is prime, since write ids have a stride. */
  private static final int SIZE_CHECK_INTERVAL = 1009;

  private static final String INSERT_INTO_OUTBOX =
      "INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) ";
  private static final String WRITE_IDS =
      "pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id()";
  private static final String INSERT_LOCKED_WRITE =
      INSERT_INTO_OUTBOX + "VALUES (" + WRITE_IDS + ", %s, false)";
  private static final String INSERT_UNLOCKED_WRITE =
      INSERT_INTO_OUTBOX + "VALUES (" + WRITE_IDS + ", %s, true) ON CONFLICT DO NOTHING";

  private static final String HAS_BULK_WRITE =
      "pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on')";

  private static final String WRITTEN_TABLES =
      Stream.of("outbox", "key_lock", "listing_change", "bulk_write", "renumbered_write")
          .map(name -> "'fencecache." + name + "'")
          .collect(Collectors.joining(", "));

  /** The errors of an expression whose plan no longer fits the table. */
  private static final String PLAN_ERRORS =
      "syntax_error_or_access_rule_violation OR invalid_schema_name OR internal_error";

  /** What a write is recorded as, in the order of {@link #formatKeyArray}. */
  private enum Kind {
    TABLE,
    VIEW,
    LISTING
  }

  private record Use(Kind kind, Definition definition, Source source, int sourceIndex) {}

  private final TableName table;

  /** Sorted by their kind. */
  private final List<Use> uses;

  private final List<EditSource> editSources;
  private final ChangeSegments segments;
  private final UniqueIndexes uniqueIndexes;

  /** {@code primaryKeyNames} is empty unless the table has a primary key that can be hashed. */
  TriggerFunction(
      TableName table,
      Collection<Definition> definitions,
      List<String> primaryKeyNames,
      List<UniqueIndexes.Index> indexes) {
    this.table = table;
    uses =
        definitions.stream()
            .flatMap(TriggerFunction::streamUses)
            .filter(use -> use.source.table().equals(table))
            .sorted(Comparator.comparing(Use::kind))
            .toList();
    segments =
        new ChangeSegments(
            uses.stream()
                .filter(use -> use.kind == Kind.LISTING)
                .map(use -> use.definition.keyPrefix())
                .distinct()
                .toList());
    Source tableSource =
        !uses.isEmpty() && uses.getFirst().kind == Kind.TABLE ? uses.getFirst().source : null;
    List<Source> viewSources =
        uses.stream().filter(use -> use.kind != Kind.TABLE).map(Use::source).toList();
    List<String> rowKeyNames = tableSource == null ? primaryKeyNames : tableSource.key().names();
    editSources = EditSources.listSources(tableSource, viewSources, rowKeyNames);
    String tablePrefix =
        tableSource == null ? "NULL" : Sql.quoteLiteral(uses.getFirst().definition.keyPrefix());
    uniqueIndexes = new UniqueIndexes(table, tablePrefix, rowKeyNames, indexes);
  }

  private static Stream<Use> streamUses(Definition definition) {
    List<Source> sources = definition.listSources();
    Kind kind =
        definition instanceof CachedView view
            ? (view.listing() == null ? Kind.VIEW : Kind.LISTING)
            : Kind.TABLE;
    return IntStream.range(0, sources.size())
        .mapToObj(index -> new Use(kind, definition, sources.get(index), index));
  }

  boolean isNeeded() {
    return !uses.isEmpty();
  }

  /**
   * Returns the columns that the function reads by name, other than for edit keys and unique
   * indexes.
   */
  List<String> listColumnNames() {
    return uses.stream().flatMap(use -> use.source.columnNames().stream()).distinct().toList();
  }

  /**
   * PL/pgSQL keeps a field's type in its cached plan, which the {@code regclass} constant lets
   * {@code ALTER TABLE} invalidate. If the table was renamed first, the session takes the exception
   * handler, with an {@code internal_error} if the type was dropped.
   *
   * @param columnNumbers the {@code attnum} of each of {@link #listColumnNames}
   */
  String createBody(List<String> columnNumbers) {
    boolean hasTable = uses.getFirst().definition instanceof CachedTable;
    boolean hasView = uses.getLast().definition instanceof CachedView;
    String matchedId =
        "fencecache.match_columns(%s, '{%s}', %s)"
            .formatted(
                Sql.quoteLiteral(table.toSql()),
                String.join(",", columnNumbers),
                Scripts.quoteArray(listColumnNames()));
    return """

      DECLARE
        keys pg_catalog.text[];
        written_key pg_catalog.text;
        next_write_id pg_catalog.int8;
        matched_id pg_catalog.oid;
        segment_id pg_catalog.int8;
      BEGIN
      %9$s\
        IF %17$spg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
             pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), %18$s), 0) THEN
          PERFORM fencecache.enforce_size_limits(%1$s, %6$s, 100)%19$s;
        END IF;
        IF %10$s AND %11$s THEN
          IF fencecache.has_bulk_write(%1$s) THEN
            RETURN NULL;
          END IF;
        END IF;
        BEGIN
          matched_id := %8$s;
          IF %22$s THEN
            keys := CASE WHEN %7$s::pg_catalog.regclass IS NOT NULL THEN
              %2$s END;
          ELSE
            keys := CASE WHEN %7$s::pg_catalog.regclass IS NOT NULL THEN
              %23$s END;
          END IF;
        EXCEPTION WHEN %12$s THEN
          keys := fencecache.evaluate_keys(OLD, NEW, %16$s, %3$s);
          keys[%20$s] := '';
        END;
        IF (%13$s) IS NOT TRUE THEN
          PERFORM fencecache.record_renumbered_write(%1$s);
      %15$s\
        END IF;
      %4$s%5$s\
        IF keys[%20$s] IS NOT NULL THEN
          %21$s;
        END IF;
        %14$s;
      END
      """
        .formatted(
            quotePrefixes(),
            createKeyArray(uniqueIndexes.listKeyElements()),
            formatKeyArray(
                use -> Sql.quoteLiteral(createKeyQuery(use)),
                source -> Sql.quoteLiteral(source.createKeyQuery()),
                List.of()),
            hasTable ? createRowStatements(INSERT_LOCKED_WRITE) : createMarkerStatement(),
            createViewStatements(hasTable ? 1 : 0),
            MAX_TRANSACTION_WRITE_COUNT,
            Sql.quoteLiteral(table.toSql()),
            matchedId,
            hasView ? "" : createExistingRowPath(matchedId),
            createConfirmationTest(),
            HAS_BULK_WRITE,
            PLAN_ERRORS,
            createTableTest("matched_id", "true"),
            createReturnStatement(),
            hasTable ? createOtherTablePath() : "",
            formatKeyArray(
                use -> Sql.quoteLiteral(use.definition.keyPrefix()),
                EditSource::createFallbackKey,
                List.of()),
            hasView ? "" : createLengthTest("written_key") + " OR ",
            SIZE_CHECK_INTERVAL,
            segments.createRenewalCall(),
            countPairedKeys() + uniqueIndexes.countPlainIndexes() + 1,
            uniqueIndexes.createRecordStatement(quotePrefixes()),
            uniqueIndexes.createColumnTest(),
            createKeyArray(uniqueIndexes.listFallbackElements()));
  }

  private String createKeyArray(List<String> uniqueElements) {
    return formatKeyArray(
        use -> createKeyPair(use, "OLD", "NEW"), EditSource::createKeyPair, uniqueElements);
  }

  private int countPairedKeys() {
    return 2 * (uses.size() + editSources.size());
  }

  /**
   * Returns an SQL array in the order of {@code keys}: the table, views, edit keys, listings, and
   * {@code lastElements}.
   */
  private String formatKeyArray(
      Function<Use, String> useFormatter,
      Function<EditSource, String> editFormatter,
      List<String> lastElements) {
    return Stream.of(
            uses.stream().filter(use -> use.kind != Kind.LISTING).map(useFormatter),
            editSources.stream().map(editFormatter),
            uses.stream().filter(use -> use.kind == Kind.LISTING).map(useFormatter),
            lastElements.stream())
        .flatMap(Function.identity())
        .collect(Collectors.joining(",\n      ", "ARRAY[", "]"));
  }

  /**
   * A key that the row had before has the row's lock. A new one needs its own, which usually has no
   * row yet.
   *
   * @param insert formats the statement that records a key
   */
  private static String createRowStatements(String insert) {
    return """
        IF %1$s THEN
          %2$s;
        END IF;
        IF %3$s THEN
          IF keys[1] IS NOT NULL OR pg_catalog.texteq(TG_OP, 'INSERT') THEN
            INSERT INTO fencecache.key_lock VALUES (pg_catalog.pg_current_xact_id(), keys[2]) ON CONFLICT DO NOTHING;
            IF NOT FOUND THEN
              PERFORM fencecache.lock_key(keys[2]);
            END IF;
          END IF;
          %4$s;
        END IF;
      """
        .formatted(
            createLengthTest("keys[1]"),
            insert.formatted("keys[1]"),
            createLengthTest("keys[2]"),
            insert.formatted("keys[2]"));
  }

  /**
   * A table with another name can be ours, until it is renamed back, so its writes are recorded. It
   * can also be a copy with our trigger, whose row locks do not exclude the writers of our keys.
   * Ours need not be the root of its partitions, since it can have been attached to another table.
   */
  private String createOtherTablePath() {
    return """
          IF NOT fencecache.is_member_table(TG_RELID, pg_catalog.to_regclass(%s)) THEN
      %s\
            keys[1:2] := '{NULL,NULL}';
          END IF;
      """
        .formatted(
            Sql.quoteLiteral(table.toSql()), createRowStatements(INSERT_UNLOCKED_WRITE).indent(4));
  }

  private String quotePrefixes() {
    return Scripts.quoteArray(uses.stream().map(use -> use.definition.keyPrefix()).toList());
  }

  /** Follows the inserts, which have waited for a new object's lock. It is planned as NULL. */
  private String createReturnStatement() {
    return """
      RETURN CASE WHEN fencecache.has_foreign_objects(%2$s)
                    THEN fencecache.record_unverified_write(%1$s, %2$s) END"""
        .formatted(quotePrefixes(), WRITTEN_TABLES);
  }

  /**
   * Records a delete, or an update that keeps the key or sets it to NULL. Such a write has only the
   * old row's key, and holds its lock. PL/pgSQL prepares each expression once per transaction, so
   * this has one for all the tests of the general path.
   *
   * <p>Every write on this path advances the write id, so that selects the rows that check the size
   * limits. Those continue on the general path with their {@code written_key}.
   */
  private String createExistingRowPath(String matchedId) {
    Use use = uses.getFirst();
    // This is constant in the plan, so an unpartitioned table's plan omits the second comparison.
    String partitionTest = "pg_catalog.pg_partition_root(%s) IS NOT NULL".formatted(matchedId);
    String condition =
        String.join(
            "\n      AND ",
            createConfirmationTest(),
            "(" + createTableTest(matchedId, partitionTest) + ")",
            Sql.quoteLiteral(table.toSql()) + "::pg_catalog.regclass IS NOT NULL",
            use.source.key().createSameOrNullTest("OLD.", "NEW."),
            HAS_BULK_WRITE + " IS NOT TRUE",
            "NOT " + uniqueIndexes.createChangeTest(),
            createValueTest(use, "OLD", "NEW"));
    return """
        IF OLD IS DISTINCT FROM NULL AND %s THEN
          BEGIN
            written_key := %s;
          EXCEPTION WHEN %s THEN
            NULL;
          END;
          next_write_id := fencecache.get_next_write_id();
          IF %s AND pg_catalog.int8ne(pg_catalog.int8mod(next_write_id, '%s'), '0') THEN
            %s
            VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), next_write_id, written_key, false);
            %s;
          END IF;
        END IF;
      """
        .formatted(
            uniqueIndexes.createColumnTest(),
            createKey(use, "OLD", condition),
            PLAN_ERRORS,
            createLengthTest("written_key"),
            SIZE_CHECK_INTERVAL,
            INSERT_INTO_OUTBOX.strip(),
            createReturnStatement());
  }

  /** The cluster's own rows need no confirmation. */
  private String createConfirmationTest() {
    return table.equals(CachedTable.RESERVED.table())
        ? "true"
        : "fencecache.require_confirmation()";
  }

  private static String createTableTest(String tableId, String partitionTest) {
    return "pg_catalog.oideq(%1$s, TG_RELID) OR (%2$s AND pg_catalog.oideq(%1$s, pg_catalog.pg_partition_root(TG_RELID)))"
        .formatted(tableId, partitionTest);
  }

  /** No client can name a longer key. */
  private static String createLengthTest(String key) {
    return "pg_catalog.int4le(pg_catalog.octet_length(%s), %s)"
        .formatted(key, Limits.MAX_KEY_BYTES);
  }

  /** Tells an API commit that it wrote a table without keys of its own. */
  private String createMarkerStatement() {
    return """
        IF pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') THEN
          PERFORM pg_catalog.set_config('fencecache.table_markers', pg_catalog.concat(pg_catalog.replace(
            pg_catalog.current_setting('fencecache.table_markers', true), '%1$s', ''), '%1$s'), true);
        END IF;
      """
        .formatted(AffectedViews.formatMarker(table));
  }

  /**
   * Records the pairs of {@code keys} from {@code firstIndex}, and the released keys after them.
   */
  private String createViewStatements(int firstIndex) {
    int listingIndex =
        editSources.size() + (int) uses.stream().filter(use -> use.kind != Kind.LISTING).count();
    int releasedKeyCount = uniqueIndexes.countPlainIndexes();
    var slices = new ArrayList<String>();
    if (listingIndex > firstIndex) {
      slices.add("keys[%s:%s]".formatted(2 * firstIndex + 1, 2 * listingIndex));
    }
    if (releasedKeyCount > 0) {
      slices.add(
          "keys[%s:%s]".formatted(countPairedKeys() + 1, countPairedKeys() + releasedKeyCount));
    }
    var statements = new StringBuilder();
    slices.stream()
        .reduce("pg_catalog.array_cat(%s, %s)"::formatted)
        .ifPresent(keys -> statements.append(createViewInsert(keys)));
    statements.append(
        segments.createLookup("keys[%s:%s]".formatted(2 * listingIndex + 1, countPairedKeys())));
    for (int keyIndex = 2 * listingIndex; keyIndex < countPairedKeys(); keyIndex++) {
      Use use = uses.get(keyIndex / 2 - editSources.size());
      statements.append(
          """
        IF keys[%1$s] IS NOT NULL THEN
          INSERT INTO fencecache.listing_change VALUES (pg_catalog.pg_current_xact_id(), %2$s, %3$s, keys[%1$s], segment_id);
        END IF;
      """
              .formatted(
                  keyIndex + 1, use.sourceIndex, Sql.quoteLiteral(use.definition.keyPrefix())));
    }
    return statements.toString();
  }

  /** Starting a statement costs as much as inserting a row, so one inserts all keys. */
  private static String createViewInsert(String keys) {
    return """
        IF pg_catalog.int4gt(pg_catalog.num_nonnulls(VARIADIC %1$s), 0) THEN
          %2$sSELECT %3$s, w.key, NOT fencecache.is_edit_key(w.key)
            FROM (SELECT pg_catalog.unnest(%1$s)) w (key) WHERE %4$s ON CONFLICT DO NOTHING;
        END IF;
      """
        .formatted(keys, INSERT_INTO_OUTBOX, WRITE_IDS, createLengthTest("w.key"));
  }

  private static String createKeyQuery(Use use) {
    return createKeyQuery(createKeyPair(use, "($1)", "($2)"), use.source.columnNames());
  }

  /** The FROM clause fails for a missing column, before {@code ($1).name} could call a function. */
  static String createKeyQuery(String keyPair, List<String> columnNames) {
    return "SELECT ARRAY[%s] FROM (SELECT %s FROM (SELECT ($1).*) fencecache_row) checked"
        .formatted(keyPair, Sql.joinIdentifiers("", columnNames));
  }

  /** Returns the key that the row has left and the key whose value it changes, each or NULL. */
  private static String createKeyPair(Use use, String oldRow, String newRow) {
    return createKey(use, oldRow, createChangeTest(use.source.key().names(), oldRow, newRow))
        + ",\n      "
        + createKey(use, newRow, createValueTest(use, oldRow, newRow));
  }

  /** Tests whether the write counts as one to the new row's key. */
  private static String createValueTest(Use use, String oldRow, String newRow) {
    Source source = use.source;
    String changeTest;
    if (!source.allColumns()) {
      changeTest = createChangeTest(source.columnNames(), oldRow, newRow);
    } else if (use.definition instanceof CachedView) {
      changeTest = "pg_catalog.record_image_ne(%s, %s) IS NOT FALSE".formatted(oldRow, newRow);
    } else {
      changeTest = "true";
    }
    if (use.kind == Kind.VIEW) {
      changeTest = "(%s OR %s)".formatted(changeTest, createRedundantCommitTest(oldRow, newRow));
    }
    return changeTest;
  }

  /**
   * Tests for an API commit that leaves the row as it was. Its caller must read those values in the
   * views, although the invalidation of the write that set them may not have arrived.
   */
  private static String createRedundantCommitTest(String oldRow, String newRow) {
    return "pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '')"
        + " AND pg_catalog.record_image_eq(%s, %s)".formatted(oldRow, newRow);
  }

  private static String createKey(Use use, String row, String condition) {
    KeyColumns key = use.source.key();
    String qualifier = row + ".";
    String expression =
        key.createKeyExpression(
            use.kind == Kind.LISTING ? "" : use.definition.keyPrefix(), qualifier);
    return "CASE WHEN %s AND %s THEN %s END"
        .formatted(key.createNotNullTest(qualifier), condition, expression);
  }

  /** Compares bytes: {@code json} has no equality, and 1.0 equals 1.00 but prints differently. */
  static String createChangeTest(List<String> columnNames, String oldRow, String newRow) {
    return "pg_catalog.record_image_ne(ROW(%s), ROW(%s))"
        .formatted(
            Sql.joinIdentifiers(oldRow + ".", columnNames),
            Sql.joinIdentifiers(newRow + ".", columnNames));
  }
}
