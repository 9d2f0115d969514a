package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedView.Reference;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Generates the SQL expression that reads a view's value. */
final class ViewExpression {
  /** A list of more rows exceeds the size limit of a value, so the rest need not be read. */
  private static final int MAX_ROW_COUNT = Limits.MAX_VALUE_BYTES / "{},".length() + 1;

  private ViewExpression() {}

  static String createValue(CachedView view, Function<KeyColumns, String> conditionFactory) {
    Selection selection = view.selection();
    List<String> columnNames = selection.columnNames();
    var query =
        new StringBuilder(
            "(SELECT %s FROM %s t, LATERAL (SELECT %s) r WHERE %s"
                .formatted(
                    createObject(view, conditionFactory),
                    view.table().toSql(),
                    columnNames == null ? "t.*" : Sql.joinIdentifiers("t.", columnNames),
                    conditionFactory.apply(view.key())));
    selection.filters().forEach(filter -> query.append(" AND t.").append(filter.toSql()));
    if (!selection.sortKeys().isEmpty()) {
      query.append(
          selection.sortKeys().stream()
              .map(sortKey -> "t." + sortKey.toSql())
              .collect(Collectors.joining(", ", " ORDER BY ", "")));
    }
    if (!view.list()) {
      return query + " LIMIT 1)";
    }
    return "(SELECT '[' || coalesce(string_agg(element, ','), '') || ']' FROM %s LIMIT %s) e (element))"
        .formatted(query, Objects.requireNonNullElse(selection.limit(), MAX_ROW_COUNT));
  }

  /** Returns the JSON object of the row {@code t}, whose selected columns are {@code r}. */
  private static String createObject(
      CachedView view, Function<KeyColumns, String> conditionFactory) {
    var fields = new ArrayList<String>();
    view.references()
        .forEach(reference -> fields.add(createField(reference.name(), createKey(reference))));
    view.embeds()
        .forEach(
            embed -> fields.add(createField(embed.name(), createValue(embed, conditionFactory))));
    if (fields.isEmpty()) {
      return "convert_to(row_to_json(r.*)::text, 'UTF8')";
    }
    String start =
        List.of().equals(view.selection().columnNames())
            ? quoteBytes("{")
            : "convert_to(left(row_to_json(r.*)::text, -1) || ',', 'UTF8')";
    return start + " || " + String.join(" || ',' || ", fields) + " || '}'";
  }

  private static String createField(String name, String value) {
    return quoteBytes(new TextNode(name) + ":") + " || " + value;
  }

  private static String createKey(Reference reference) {
    return "CASE WHEN %s THEN %3$s || convert_to(%2$s, 'UTF8') || %3$s ELSE 'null' END"
        .formatted(
            reference.key().createNotNullTest("t."),
            reference.key().createKeyExpression(CachedView.toKeyPrefix(reference.viewName()), "t."),
            quoteBytes("\0"));
  }

  private static String quoteBytes(String text) {
    return Sql.quoteLiteral("\\x" + HexFormat.of().formatHex(text.getBytes(UTF_8))) + "::bytea";
  }
}
