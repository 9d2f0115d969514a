package dev.fencecache.workload.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.ViewFile;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.format.CatalogPart;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.traffic.Catalog;
import dev.fencecache.workload.traffic.Departments;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.Table;
import dev.fencecache.workload.traffic.Values;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The six tables of a {@link Catalog}, their views, and the statements that edit them. */
final class CatalogSchema implements WorkloadSchema {
  private static final int ROWS_PER_INSERT = 1000;

  // The lock makes revisions rise in commit order, also for the delete of an absent row.
  private static final String REVISION_QUERY =
      "SELECT pg_advisory_xact_lock(1, ?); SELECT nextval('revision') AS revision;";

  private static final String EDIT_PAGE =
      """
      UPDATE product SET description = ?, revision = currval('revision') WHERE id = ?;
      UPDATE variant SET price_cents = ?, revision = currval('revision')
      WHERE product_id = ? AND position = 0
      """;
  private static final String MOVE_PRODUCT =
      """
      UPDATE product SET placement = ?, rank = ?, category_id = ?,
        placement_revision = currval('revision') WHERE id = ?
      """;
  private static final String RENAME_SLUG =
      "UPDATE product SET slug = ?, slug_note = ?, slug_revision = currval('revision') WHERE id = ?";
  private static final String UPSERT_VARIANT =
      """
      INSERT INTO variant VALUES (?, ?, ?, ?, NULL, currval('revision'))
      ON CONFLICT (product_id, position) DO UPDATE
      SET sku = excluded.sku, price_cents = excluded.price_cents, revision = excluded.revision
      """;
  private static final String UPSERT_IMAGE =
      """
      INSERT INTO image VALUES (?, ?, ?, currval('revision'))
      ON CONFLICT (product_id, position) DO UPDATE SET url = excluded.url, revision = excluded.revision
      """;

  private final boolean installed;
  private final boolean hasDepartments;

  CatalogSchema(Workload workload, boolean installed) {
    this.installed = installed;
    hasDepartments =
        workload.listStreams().stream().anyMatch(stream -> stream.part() == CatalogPart.DEPARTMENT);
  }

  /** The statements of one index. */
  private record Edit(String statements, List<Object> parameters) {}

  @Override
  public void createTables(Connection connection, Table rows) throws SQLException {
    var catalog = new Catalog(rows.getRowCount());
    Sql.runStatements(connection, new String(readResource("catalog.sql"), UTF_8));
    insertNames(connection, rows, Catalog.LABEL, catalog.getLabelCount());
    insertNames(connection, rows, Catalog.SELLER, catalog.getSellerCount());
    insertNames(connection, rows, Catalog.CATEGORY, catalog.getCategoryCount());
    insertRows(
        connection,
        "product",
        rows.getRowCount(),
        product -> {
          long placement = rows.computeInitialValueHash(Catalog.toId(product, Catalog.PLACEMENT));
          return Map.of(
              "id",
              product,
              "seller_id",
              catalog.findSeller(product),
              "category_id",
              Catalog.findCategory(product, placement),
              "rank",
              Catalog.computeNumber(product, placement),
              "slug",
              Catalog.formatSlug(Catalog.toId(product, Catalog.FIRST_SLUG)),
              "slug_note",
              formatInitialText(rows, product, Catalog.FIRST_SLUG),
              "placement",
              formatInitialText(rows, product, Catalog.PLACEMENT),
              "description",
              formatInitialText(rows, product, Catalog.PAGE));
        });
    insertRows(
        connection,
        "variant",
        rows.getRowCount(),
        product ->
            Map.of(
                "product_id",
                product,
                "position",
                0,
                "price_cents",
                computeInitialPrice(rows, product, Catalog.PAGE),
                "label_id",
                catalog.findLabel(product)));
    insertRows(
        connection,
        "variant",
        rows.getRowCount(),
        product ->
            Map.of(
                "product_id",
                product,
                "position",
                1,
                "price_cents",
                computeInitialPrice(rows, product, Catalog.FIRST_VARIANT),
                "sku",
                formatInitialText(rows, product, Catalog.FIRST_VARIANT)));
    insertRows(
        connection,
        "image",
        rows.getRowCount(),
        product ->
            Map.of(
                "product_id",
                product,
                "position",
                0,
                "url",
                formatInitialText(rows, product, Catalog.FIRST_IMAGE)));
    var views = new ArrayList<>(ViewFile.parseViews(readResource("catalog-views.json")));
    if (hasDepartments) {
      var departments = new Departments(rows.getRowCount());
      Sql.runStatements(connection, new String(readResource("department.sql"), UTF_8));
      insertRows(
          connection,
          "product_department",
          rows.getRowCount(),
          product ->
              Map.of(
                  "product_id", product,
                  "department_id", departments.findDepartment(product),
                  "tier", departments.findPage(product)));
      views.addAll(ViewFile.parseViews(readResource("department-views.json")));
    }
    if (installed) {
      new Installer(connection).installViews(views);
    }
    Sql.runStatements(connection, "VACUUM ANALYZE");
  }

  @Override
  public List<LogRecord.Row> commitRows(Connection connection, Request.Commit commit)
      throws SQLException {
    var editsByIndex = new TreeMap<Integer, Edit>();
    for (Request.RowWrite write : commit.rows()) {
      editsByIndex.computeIfAbsent(Catalog.getIndex(write.id()), _ -> planEdit(write));
    }
    var revisionsByIndex = new HashMap<Integer, Long>();
    for (var entry : editsByIndex.entrySet()) {
      String statements =
          (entry.getKey().equals(editsByIndex.firstKey()) ? "BEGIN;" : "")
              + entry.getValue().statements()
              + (entry.getKey().equals(editsByIndex.lastKey()) ? ";COMMIT" : "");
      revisionsByIndex.put(
          entry.getKey(),
          Sql.queryRow(connection, statements, entry.getValue().parameters().toArray())
              .getLong("revision"));
    }
    return LogRecord.Row.fromReceipt(
        commit,
        Catalog.HISTORY_ID,
        index ->
            Objects.requireNonNull(
                revisionsByIndex.get(Catalog.getIndex(commit.rows().get(index).id()))));
  }

  private static Edit planEdit(Request.RowWrite write) {
    int index = Catalog.getIndex(write.id());
    int offset = Catalog.getOffset(write.id());
    int position =
        offset < Catalog.FIRST_IMAGE ? offset - Catalog.PAGE : offset - Catalog.FIRST_IMAGE;
    if (write.valueHash() == Values.ABSENT) {
      return createEdit(
          index,
          "DELETE FROM " + findTableName(offset) + " WHERE product_id = ? AND position = ?",
          index,
          position);
    }
    String text = Catalog.formatText(write.id(), write.valueHash());
    int number = Catalog.computeNumber(index, write.valueHash());
    return switch (offset) {
      case Catalog.PAGE -> createEdit(index, EDIT_PAGE, text, index, number, index);
      case Catalog.PLACEMENT ->
          createEdit(
              index,
              MOVE_PRODUCT,
              text,
              number,
              Catalog.findCategory(index, write.valueHash()),
              index);
      case Catalog.FIRST_SLUG, Catalog.FIRST_SLUG + 1 ->
          createEdit(index, RENAME_SLUG, Catalog.formatSlug(write.id()), text, index);
      case Catalog.LABEL, Catalog.SELLER, Catalog.CATEGORY ->
          createEdit(
              index,
              "UPDATE "
                  + findTableName(offset)
                  + " SET name = ?, revision = currval('revision') WHERE id = ?",
              text,
              index);
      case Catalog.FIRST_IMAGE, Catalog.FIRST_IMAGE + 1 ->
          createEdit(index, UPSERT_IMAGE, index, position, text);
      default -> createEdit(index, UPSERT_VARIANT, index, position, text, number);
    };
  }

  private static Edit createEdit(int index, String statements, Object... parameters) {
    return new Edit(
        REVISION_QUERY + statements,
        Stream.concat(Stream.of(index), Stream.of(parameters)).toList());
  }

  private static String findTableName(int offset) {
    return switch (offset) {
      case Catalog.LABEL -> "price_label";
      case Catalog.SELLER -> "seller";
      case Catalog.CATEGORY -> "category";
      default -> offset < Catalog.FIRST_IMAGE ? "variant" : "image";
    };
  }

  private static String formatInitialText(Table rows, int index, int offset) {
    int id = Catalog.toId(index, offset);
    return Catalog.formatText(id, rows.computeInitialValueHash(id));
  }

  private static int computeInitialPrice(Table rows, int product, int offset) {
    return Catalog.computeNumber(
        product, rows.computeInitialValueHash(Catalog.toId(product, offset)));
  }

  private static void insertNames(Connection connection, Table rows, int offset, int rowCount)
      throws SQLException {
    insertRows(
        connection,
        findTableName(offset),
        rowCount,
        index -> Map.of("id", index, "name", formatInitialText(rows, index, offset)));
  }

  private static void insertRows(
      Connection connection,
      String tableName,
      int rowCount,
      IntFunction<Map<String, Object>> rowFactory)
      throws SQLException {
    String statement =
        "INSERT INTO %1$s (%2$s) SELECT %2$s FROM json_populate_recordset(NULL::%1$s, ?::json)"
            .formatted(tableName, String.join(", ", rowFactory.apply(0).keySet()));
    for (int start = 0; start < rowCount; start += ROWS_PER_INSERT) {
      var batch =
          IntStream.range(start, Math.min(start + ROWS_PER_INSERT, rowCount))
              .mapToObj(rowFactory)
              .toList();
      Sql.runStatements(connection, statement, new String(Json.formatCompact(batch), UTF_8));
    }
  }

  private static byte[] readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(CatalogSchema.class.getResourceAsStream(name))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
