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
import java.util.function.IntFunction;

/** Generates the SQL expression that computes a view's value from its tables. */
final class ViewExpression {
  /** A list of more rows exceeds the size limit of a value, so the rest need not be read. */
  static final int MAX_ROW_COUNT = Limits.MAX_VALUE_BYTES / "{},".length() + 1;

  private ViewExpression() {}

  static String createValue(CachedView view, Function<KeyColumns, String> conditionFactory) {
    Selection selection = view.selection();
    IntFunction<String> aggregateFactory =
        index -> {
          Aggregate aggregate = view.aggregates().get(index);
          return "(SELECT row_to_json(a.*) FROM (%s) a)"
              .formatted(aggregate.createQuery(conditionFactory.apply(aggregate.join().key())));
        };
    String query =
        "SELECT %s FROM %s t, LATERAL (SELECT %s) r WHERE %s AND %s"
            .formatted(
                createObject(view, conditionFactory, aggregateFactory),
                view.table().toSql(),
                selection.createSelectList("t.*"),
                conditionFactory.apply(view.key()),
                Filter.createCondition(selection.filters().stream()));
    query += selection.createOrderClause();
    return view.list()
        ? createArray(
            query + " LIMIT " + Objects.requireNonNullElse(selection.limit(), MAX_ROW_COUNT))
        : "(" + query + " LIMIT 1)";
  }

  /** Returns the JSON array of the rows of {@code elementQuery}. */
  static String createArray(String elementQuery) {
    return "(SELECT '[' || coalesce(string_agg(element, ','), '') || ']' FROM (%s) e (element))"
        .formatted(elementQuery);
  }

  /**
   * Returns the JSON object of the row {@code t}, whose selected columns are {@code r}.
   *
   * @param conditionFactory selects the rows of an embed
   * @param aggregateFactory returns the {@code json} of the aggregate with an index
   */
  static String createObject(
      CachedView view,
      Function<KeyColumns, String> conditionFactory,
      IntFunction<String> aggregateFactory) {
    var fields = new ArrayList<String>();
    view.references()
        .forEach(reference -> fields.add(createField(reference.name(), createKey(reference))));
    view.embeds()
        .forEach(
            embed -> fields.add(createField(embed.name(), createValue(embed, conditionFactory))));
    for (int index = 0; index < view.aggregates().size(); index++) {
      fields.add(
          createField(
              view.aggregates().get(index).join().name(),
              "convert_to(" + aggregateFactory.apply(index) + "::text, 'UTF8')"));
    }
    Listing listing = view.listing();
    if (listing != null) {
      for (Ancestors ancestors : listing.ancestors()) {
        fields.add(
            createField(ancestors.name(), ancestors.createValue(view.table(), listing.rootKey())));
      }
    }
    if (fields.isEmpty()) {
      return "convert_to(row_to_json(r.*)::text, 'UTF8')";
    }
    String start =
        List.of().equals(view.selection().columnNames())
            ? quoteBytes("{")
            : "convert_to(left(row_to_json(r.*)::text, -1) || ',', 'UTF8')";
    return start + " || " + String.join(" || ',' || ", fields) + " || '}'";
  }

  /** Returns the placeholder for the value of the key in the SQL expression {@code key}. */
  static String createReference(String key) {
    return "%2$s || convert_to(%1$s, 'UTF8') || %2$s".formatted(key, quoteBytes("\0"));
  }

  private static String createField(String name, String value) {
    return quoteBytes(new TextNode(name) + ":") + " || " + value;
  }

  private static String createKey(Reference reference) {
    String prefix = CachedView.toKeyPrefix(reference.viewName());
    KeyColumns columns = reference.key();
    String key =
        reference.page() == null
            ? columns.createKeyExpression(prefix, "t.")
            : "concat(%s, %s, %s)"
                .formatted(
                    Sql.quoteLiteral(prefix),
                    columns.createPagePrefix("t."),
                    Sql.quoteLiteral(reference.page()));
    return "CASE WHEN %s THEN %s ELSE 'null' END"
        .formatted(columns.createNotNullTest("t."), createReference(key));
  }

  private static String quoteBytes(String text) {
    return Sql.quoteLiteral("\\x" + HexFormat.of().formatHex(text.getBytes(UTF_8))) + "::bytea";
  }
}
