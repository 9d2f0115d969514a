package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Generates the SQL by which a table's trigger records the keys of its unique indexes. See {@code
 * unique.sql}. The indexes at the time of {@code install} only make that cheaper: the trigger looks
 * up the current ones when it is planned.
 */
final class UniqueIndexes {
  /**
   * A unique index or exclusion constraint.
   *
   * @param keyNames its key columns that are no expressions, in their order
   * @param columnNames every column that its keys and predicate read
   * @param isPlain whether it has no expression or predicate, and each key column has a hash
   */
  record Index(List<String> keyNames, List<String> columnNames, boolean isPlain) {}

  private final TableName table;
  private final String indirectWriteTest;
  private final String description;
  private final String tableId;
  private final List<String> columnNames;
  private final List<List<String>> plainNameLists;

  /**
   * Omits the {@code indexes} that contain {@code rowKeyNames}, by which writes are compared
   * anyway.
   *
   * @param tablePrefix the SQL for the table's key prefix, which is NULL unless it is installed
   */
  UniqueIndexes(
      TableName table, String tablePrefix, List<String> rowKeyNames, List<Index> indexes) {
    this.table = table;
    indirectWriteTest = "fencecache.is_indirect_write(%s)".formatted(tablePrefix);
    description =
        "fencecache.describe_unique_indexes(CASE WHEN false THEN OLD END, %s::pg_catalog.text[])"
            .formatted(Scripts.quoteArray(rowKeyNames));
    tableId =
        "pg_catalog.jsonb_object_field_text(%s, 'table_id')::pg_catalog.oid".formatted(description);
    List<Index> otherIndexes =
        indexes.stream()
            .filter(index -> rowKeyNames.isEmpty() || !index.keyNames.containsAll(rowKeyNames))
            .toList();
    columnNames =
        otherIndexes.stream().flatMap(index -> index.columnNames.stream()).distinct().toList();
    plainNameLists =
        otherIndexes.stream().filter(Index::isPlain).map(Index::keyNames).distinct().toList();
  }

  /**
   * Tests whether the table still has the columns that {@link #createChangeTest} and {@link
   * #listKeyElements} name, and whether its indexes read no others.
   */
  String createColumnTest() {
    return "pg_catalog.oideq(TG_RELID, fencecache.match_index_columns(%s, %s))"
        .formatted(description, quoteJson(columnNames));
  }

  /** Tests whether the write can release or claim a key. */
  String createChangeTest() {
    return columnNames.isEmpty()
        ? "false"
        : "(OLD IS NOT DISTINCT FROM NULL OR NEW IS NOT DISTINCT FROM NULL OR %s)"
            .formatted(TriggerFunction.createChangeTest(columnNames, "OLD", "NEW"));
  }

  int countPlainIndexes() {
    return plainNameLists.size();
  }

  /**
   * Returns the key that {@code OLD} releases in each plain index, or NULL. One more element
   * follows, which is not NULL if the write can have other keys. It contains the id of the table or
   * partition, so that a change to its indexes invalidates the plan of all elements.
   */
  List<String> listKeyElements() {
    String otherKeyTest =
        "%s AND ((fencecache.has_other_index(%s, %s) AND OLD IS DISTINCT FROM NULL) OR %s) AND pg_catalog.oideq(TG_RELID, %s)"
            .formatted(
                createChangeTest(),
                description,
                quoteJson(plainNameLists),
                indirectWriteTest,
                tableId);
    return listElements(this::createReleasedKey, otherKeyTest);
  }

  /** Like {@link #listKeyElements}, for a table that fails {@link #createColumnTest}. */
  List<String> listFallbackElements() {
    return listElements(_ -> "NULL", "OLD IS DISTINCT FROM NULL OR " + indirectWriteTest);
  }

  /**
   * Records all keys of the write, or else invalidates {@code prefixes}. Unlike {@code PERFORM}, an
   * assignment is planned only once.
   */
  String createRecordStatement(String prefixes) {
    return """
      written_key := fencecache.record_unique_keys(OLD, NEW, %s, %s,
            %s, '%s', %s)"""
        .formatted(indirectWriteTest, description, tableId, table.toTriggerFunction(), prefixes);
  }

  private List<String> listElements(
      Function<List<String>, String> keyFactory, String otherKeyTest) {
    return Stream.concat(
            plainNameLists.stream().map(keyFactory),
            Stream.of("CASE WHEN %s THEN '' END".formatted(otherKeyTest)))
        .toList();
  }

  private String createReleasedKey(List<String> keyNames) {
    String seed = "fencecache.find_index_seed(%s, %s)".formatted(description, quoteJson(keyNames));
    return """
      CASE WHEN %s AND pg_catalog.int4eq(pg_catalog.num_nulls(%s), 0)
              THEN fencecache.format_unique_key('%s', %s, false) END"""
        .formatted(
            TriggerFunction.createChangeTest(keyNames, "OLD", "NEW"),
            Sql.joinIdentifiers("OLD.", keyNames),
            table.toTriggerFunction(),
            EditSource.createHash("OLD", keyNames, seed));
  }

  private static String quoteJson(List<?> elements) {
    return Sql.quoteLiteral(Definition.MAPPER.valueToTree(elements).toString());
  }
}
