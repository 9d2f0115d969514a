package dev.fencecache.postgres.schema;

import static dev.fencecache.postgres.jdbc.Sql.quoteLiteral;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;

/** Generates the rows of {@code fencecache.value_query}, whose SQL reads only the user's tables. */
final class ValueQueries {
  private static final String WHOLE_KEY_SOURCE =
      "(SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)";

  private ValueQueries() {}

  static String storeQuery(Definition definition) {
    if (definition.equals(CachedTable.RESERVED)) {
      return "";
    }
    Paging paging = definition instanceof CachedView view ? view.findPaging() : null;
    String source = paging == null ? WHOLE_KEY_SOURCE : createPageSource(definition.key());
    String value =
        definition instanceof CachedView view && view.listing() != null
            ? createJoinedValue(view, view.listing())
            : definition.createValueExpression();
    return deleteQuery(definition)
        + "INSERT INTO fencecache.value_query VALUES (%s, %s, %s, %s, %s::text[]);\n"
            .formatted(
                quoteLiteral(definition.keyPrefix()),
                quoteLiteral(
                    "SELECT %s AND %s FROM %s"
                        .formatted(
                            paging == null ? "true" : createPageTest(paging),
                            createKeyTest(definition.key(), paging != null),
                            source)),
                quoteLiteral("SELECT " + value + " FROM " + source),
                definition instanceof CachedView view && view.hasTemplates(),
                Scripts.quoteArray(listReferencedPrefixes(definition)));
  }

  private static List<String> listReferencedPrefixes(Definition definition) {
    return definition instanceof CachedView view
        ? view.listAllReferences().stream()
            .map(reference -> CachedView.toKeyPrefix(reference.viewName()))
            .toList()
        : List.of();
  }

  static String deleteQuery(Definition definition) {
    return "DELETE FROM fencecache.value_query WHERE key_prefix = %s;\n"
        .formatted(quoteLiteral(definition.keyPrefix()));
  }

  /** In a page's key, even a single column is encoded. */
  private static String createPageSource(KeyColumns key) {
    return """
        (SELECT part, left($1, -length(part)) FROM split_part($1::text, ':', -1) part) p (page, list_key),
        LATERAL (SELECT %s) w (primary_key)"""
        .formatted(
            key.names().size() == 1
                ? "replace(replace(left(p.list_key, -1), '%3A', ':'), '%25', '%')"
                : "left(p.list_key, -1)");
  }

  private static String createPageTest(Paging paging) {
    return "CASE WHEN p.page ~ '^[1-9][0-9]*$' THEN p.page::bigint <= %s ELSE p.page = '%s' END"
        .formatted(paging.maxPageCount(), Paging.COUNT_PART);
  }

  /** A key has its one spelling if its values print as the same text. */
  private static String createKeyTest(KeyColumns columns, boolean isPaged) {
    if (columns.names().isEmpty()) {
      return "p.list_key = ''";
    }
    // Any text can be an enum label or a citext.
    var key =
        new KeyColumns(
            columns.names(),
            columns.types().stream()
                .map(type -> type.supportsLookup() ? type : KeyType.TEXT)
                .toList());
    return "(SELECT %s = p.list_key COLLATE \"C\" FROM (SELECT %s) t (%s))"
        .formatted(
            isPaged ? key.createPagePrefix("t.") : key.createKeyExpression("", "t."),
            key.createValueList(),
            Sql.joinIdentifiers("", key.names()));
  }

  private static String createJoinedValue(CachedView view, Listing listing) {
    var queries = new ListingQueries(view, listing);
    // This query is stored, and the extension can move to another schema.
    String condition =
        queries.createKeyCondition("p.list_key", view.key()::decodePart, /* citextSchema= */ null);
    if (listing.paging() == null) {
      return queries.createJoinedItems(condition, "p.list_key", "1");
    }
    return "CASE p.page WHEN '%s' THEN %s ELSE %s END"
        .formatted(
            Paging.COUNT_PART,
            queries.createJoinedCount(condition),
            queries.createJoinedItems(
                condition, "p.list_key", "nullif(p.page, '" + Paging.COUNT_PART + "')"));
  }
}
