package dev.fencecache.postgres.schema;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How the keys with one prefix map to rows and values. It is stored as JSON, so the names of its
 * record components are part of the schema's format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "table", value = CachedTable.class),
  @JsonSubTypes.Type(name = "view", value = CachedView.class)
})
public sealed interface Definition permits CachedTable, CachedView {
  JsonMapper MAPPER = new JsonMapper();

  /**
   * A table whose rows are part of the values.
   *
   * @param key the columns that tell to which key a row belongs
   * @param columnNames every column that the definition names
   * @param allColumns whether values also hold all others, including those added later
   * @param referenceKeys the other columns whose types must be those of keys
   * @param fieldNames the references and embeds that are in one object with the columns
   * @param allowedTypes the types that a column which is no key may have, if they are restricted
   * @param fixedColumns the columns that are equal and not NULL in all rows of one key. Without
   *     any, the table needs no unique index.
   * @param sortColumns the columns that order those rows
   */
  record Source(
      TableName table,
      KeyColumns key,
      List<String> columnNames,
      boolean allColumns,
      List<KeyColumns> referenceKeys,
      List<String> fieldNames,
      Map<String, List<String>> allowedTypes,
      List<String> fixedColumns,
      List<String> sortColumns) {}

  /**
   * The rows that hold the keys which have a value.
   *
   * @param condition the SQL that the row {@code t} counts
   * @param suffix follows the columns in a key, such as the number of the first page
   */
  record KeyLocation(TableName table, KeyColumns columns, String condition, String suffix) {}

  static Definition parseJson(String json) {
    try {
      return MAPPER.readValue(json, Definition.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  String keyPrefix();

  TableName table();

  KeyColumns key();

  List<Source> listSources();

  /** Returns the name for messages, such as {@code view=page}. */
  String describeName();

  /** Returns whether {@code primaryKey}, which follows the prefix, is spelled as a key must be. */
  default boolean acceptsKey(String primaryKey) {
    return key().isCanonical(primaryKey);
  }

  /** Returns the form of a key for messages, given a name for each column of {@link #key}. */
  default String describeKeyForm(List<String> partNames) {
    return partNames.stream()
        .map(name -> "<" + name + ">")
        .collect(Collectors.joining(":", keyPrefix(), ""));
  }

  default KeyLocation locateKeys() {
    return new KeyLocation(table(), key(), "true", "");
  }

  /** Returns the SQL for the reason why no value can be read at present, or NULL. */
  default String createDelayExpression() {
    return "NULL::pg_catalog.text";
  }

  /** Returns the SQL name of each source's table. */
  default List<String> listTableNames() {
    return listSources().stream().map(source -> source.table().toSql()).distinct().toList();
  }

  /** Returns the SQL for the {@code bytea} value of {@code w.primary_key}; NULL if it is absent. */
  default String createValueExpression() {
    return createValueExpression(KeyColumns::createCondition);
  }

  /** Like {@link #createValueExpression()}, with another condition on each table's key. */
  String createValueExpression(Function<KeyColumns, String> conditionFactory);

  default String formatJson() {
    return MAPPER.valueToTree(this).toString();
  }
}
