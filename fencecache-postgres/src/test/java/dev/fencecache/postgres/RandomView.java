package dev.fencecache.postgres;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A random view of the tables of {@link ListingDifferentialIT}, with the plain SQL that it stands
 * for. The SQL reads the copies of those tables in the schema {@code history}.
 */
final class RandomView {
  static final int PAGE_COUNT = 3;

  /** How the rows of one key become its value. */
  enum Shape {
    FIRST_ROW,
    ALL_ROWS,
    LIMITED,
    PAGED
  }

  /** A fragment of a definition that needs {@code source}, and the equivalent SQL. */
  private record Option(String source, String json, String sql) {}

  private static final List<Option> FILTERS =
      List.of(
          new Option(
              "product",
              "\"product.status\": {\"in\": [\"live\", \"sale\"]}",
              "product.status <> 'draft'"),
          new Option(
              "product", "\"product.rank\": {\">=\": 2, \"<\": 9}", "product.rank BETWEEN 2 AND 8"),
          new Option(
              "product",
              "\"product.title\": {\"!=\": \"b\", \"or_null\": true}",
              "product.title IS DISTINCT FROM 'b'"),
          new Option(
              "product",
              "\"product.published_at\": {\"<=\": \"now\"}",
              "product.published_at <= p.now"),
          new Option("offer", "\"offer.price\": {\">\": 1.5}", "offer.price > 1.5"),
          new Option(
              "offer",
              "\"offer.ends_at\": {\">\": \"now\", \"or_null\": true}",
              "coalesce(offer.ends_at > p.now, true)"),
          new Option("seller", "\"seller.is_active\": true", "seller.is_active"),
          new Option("reviews", "\"reviews.count\": {\">\": 0}", "reviews.count > 0"));
  private static final List<Option> SORT_KEYS =
      Stream.of(
              "product.rank desc",
              "product.title",
              "product.status desc",
              "product.published_at nulls first",
              "offer.price",
              "offer.ends_at desc",
              "seller.is_active",
              "reviews.avg_score desc nulls last",
              "reviews.count")
          .map(RandomView::createColumnOption)
          .toList();
  private static final List<Option> COLUMNS =
      Stream.of(
              "product.title", "product.status", "offer.price", "offer.channel", "seller.is_active")
          .map(RandomView::createColumnOption)
          .toList();
  private static final List<Option> KEYS =
      List.of(
          createColumnOption("link.category_id"),
          createColumnOption("offer.channel"),
          createColumnOption("product.seller_id"));

  final String name;
  final Shape shape;
  final int pageSize;
  private final Random random;
  private final List<String> sources = new ArrayList<>(List.of("product"));
  private final String root;
  private final boolean countsFutureReviews;
  private final List<Option> keys;
  private final List<Option> filters;
  private final List<Option> sortKeys;
  private final List<Option> columns = new ArrayList<>(List.of(createColumnOption("product.id")));
  private boolean isDistinct;

  RandomView(String name, Random random) {
    this.name = name;
    this.random = random;
    Stream.of("link", "offer", "seller", "reviews")
        .filter(_ -> random.nextInt(5) < 3)
        .forEach(sources::add);
    root = sources.contains("link") && random.nextBoolean() ? "link" : "product";
    shape = Shape.values()[Math.min(random.nextInt(6), Shape.values().length - 1)];
    pageSize = 1 + random.nextInt(4);
    countsFutureReviews = random.nextBoolean();
    keys =
        shape == Shape.FIRST_ROW
            ? List.of(createColumnOption("product.id"))
            : chooseOptions(KEYS, 0.6);
    filters = chooseOptions(FILTERS, 0.3);
    sortKeys = shape == Shape.FIRST_ROW ? new ArrayList<>() : chooseOptions(SORT_KEYS, 0.25);
    Collections.shuffle(sortKeys, random);
    columns.addAll(chooseOptions(COLUMNS, 0.5));
  }

  /** Adds {@code or} to the filters, and {@code distinct} if the view's items are products. */
  RandomView addAlternativesAndDistinct() {
    List<Option> alternatives = chooseOptions(FILTERS, 0.6);
    if (alternatives.size() > 1) {
      filters.add(
          new Option(
              "product",
              alternatives.stream().map(Option::json).collect(joining("}, {", "\"or\": [{", "}]")),
              alternatives.stream().map(Option::sql).collect(joining(") OR (", "((", "))"))));
    }
    isDistinct = root.equals("product") && (sources.contains("link") || sources.contains("offer"));
    return this;
  }

  String createDefinition() {
    var joins = new ArrayList<String>();
    if (sources.contains("link")) {
      joins.add(
          root.equals("link")
              ? "\"product\": {\"table\": \"product\", \"on\": {\"id\": \"product_id\"}}"
              : "\"link\": {\"table\": \"link\", \"on\": [\"product_id\"]}");
    }
    if (sources.contains("offer")) {
      joins.add("\"offer\": {\"table\": \"offer\", \"on\": {\"product_id\": \"product.id\"}}");
    }
    if (sources.contains("seller")) {
      joins.add("\"seller\": {\"table\": \"seller\", \"on\": {\"id\": \"product.seller_id\"}}");
    }
    String aggregate =
        """
        "reviews": {"table": "review", "on": {"product_id": "product.id"}, "count": true, "max": ["score"], "avg": ["score"],
                    "where": {"score": {"!=": 3}%s}}"""
            .formatted(countsFutureReviews ? "" : ", \"posted_at\": {\"<=\": \"now\"}");
    String listFields =
        switch (shape) {
          case FIRST_ROW -> "";
          case ALL_ROWS -> "\"list\": true,";
          case LIMITED -> "\"list\": true, \"limit\": %s,".formatted(pageSize);
          case PAGED ->
              "\"list\": true, \"page_size\": %s, \"max_pages\": %s,"
                  .formatted(pageSize, PAGE_COUNT);
        };
    return """
        "%s": {"table": "%s", %s %s "key": [%s], "columns": [%s],
               "join": {%s}, "aggregate": {%s}, "where": {%s}}"""
        .formatted(
            name,
            root,
            listFields + "\"distinct\": " + isDistinct + ",",
            sortKeys.isEmpty() ? "" : "\"order_by\": [" + joinJson(sortKeys) + "],",
            joinJson(keys),
            joinJson(columns),
            String.join(", ", joins),
            sources.contains("reviews") ? aggregate : "",
            joinJson(filters))
        .replace("\"" + root + ".", "\"");
  }

  /** Its parameters are a state's index and the time. Each row has a list's key and all items. */
  String createQuery() {
    String from = "product";
    for (String source : sources) {
      from +=
          switch (source) {
            case "link", "offer" -> " JOIN %1$s ON %1$s.product_id = product.id".formatted(source);
            case "seller" -> " JOIN seller ON seller.id = product.seller_id";
            default -> "";
          };
    }
    return """
        WITH p AS (SELECT ?::integer AS state, to_timestamp(? / 1000.0) AS now), %s
        SELECT key, json_agg(item ORDER BY rank)::text AS items FROM (
         SELECT *, row_number() OVER (PARTITION BY key, id ORDER BY rank) AS product_rank FROM (
          SELECT concat_ws(':', %s) AS key, product.id, to_json(item) AS item, row_number() OVER (ORDER BY %s) AS rank
            FROM p, %s,
                 LATERAL (SELECT count(*), max(score) AS max_score, trim_scale(avg(score)) AS avg_score FROM review
                           WHERE product_id = product.id AND score <> 3 AND (%s OR posted_at <= p.now)) reviews,
                 LATERAL (SELECT %s%s) item
           WHERE %s) joined) items WHERE product_rank = 1 OR %s GROUP BY key
        """
        .formatted(
            ListingDifferentialIT.TABLES.stream()
                .map("%1$s AS (SELECT * FROM history.%1$s JOIN p USING (state))"::formatted)
                .collect(joining(", ")),
            Stream.concat(
                    Stream.of("NULL"),
                    keys.stream()
                        .map(
                            key ->
                                keys.size() == 1 && shape != Shape.PAGED
                                    ? key.sql
                                    : "replace(" + key.sql + "::text, ':', '%3A')"))
                .collect(joining(", ")),
            sortKeys.stream().map(key -> key.sql + ", ").collect(joining())
                + (sources.contains("offer") ? "product.id, offer.channel" : "product.id"),
            from,
            countsFutureReviews,
            columns.stream().map(Option::sql).collect(joining(", ")),
            sources.contains("reviews") ? ", reviews" : "",
            Stream.concat(
                        filters.stream().map(Option::sql),
                        keys.stream().map(key -> key.sql + " IS NOT NULL"))
                    .map(condition -> condition + " AND ")
                    .collect(joining())
                + "true",
            !isDistinct);
  }

  /** Returns what follows the prefix in each key that the test's rows can have, without pages. */
  List<String> listKeys() {
    List<String> texts = List.of("");
    for (Option key : keys) {
      String channel = keys.size() == 1 && shape != Shape.PAGED ? "b:c" : "b%3Ac";
      List<String> parts = key.source.equals("offer") ? List.of("a", channel) : List.of("1", "2");
      texts =
          texts.stream()
              .flatMap(
                  text -> parts.stream().map(part -> text.isEmpty() ? part : text + ":" + part))
              .toList();
    }
    return texts;
  }

  private static Option createColumnOption(String text) {
    return new Option(text.substring(0, text.indexOf('.')), '"' + text + '"', text);
  }

  private List<Option> chooseOptions(List<Option> options, double probability) {
    return new ArrayList<>(
        options.stream()
            .filter(option -> sources.contains(option.source) && random.nextDouble() < probability)
            .toList());
  }

  private static String joinJson(List<Option> options) {
    return options.stream().map(Option::json).collect(joining(", "));
  }
}
