package dev.fencecache.benchmarks.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.ViewFile;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * A catalog of six tables, its views, and the SQL joins that return the same bytes. A product has
 * three variants and two images, and a listing has 24 whole pages.
 */
record CatalogSchema(int productCount) {
  static final int VARIANTS_PER_PRODUCT = 3;

  private static final String PAGE =
      """
      SELECT p.id, p.title, p.description,
             (SELECT s FROM (SELECT name, rating FROM seller WHERE id = p.seller_id) s) AS seller,
             (SELECT c FROM (SELECT name FROM category WHERE id = p.category_id) c) AS category,
             ARRAY(SELECT v FROM (
               SELECT sku, price, (SELECT l FROM (SELECT label FROM price_label WHERE id = label_id) l) AS label
                 FROM variant WHERE product_id = p.id ORDER BY id) v) AS variants,
             ARRAY(SELECT i FROM (SELECT url FROM image WHERE product_id = p.id ORDER BY id) i) AS images
      """;

  static final String PAGE_QUERY =
      "SELECT row_to_json(page) FROM (" + PAGE + " FROM product p WHERE id = ?) page";
  static final String LISTING_QUERY =
      """
      SELECT array_to_json(ARRAY(SELECT item FROM (
        SELECT id, (SELECT page FROM (%s) page) AS page FROM product p
         WHERE category_id = ? AND is_active ORDER BY rank DESC, id LIMIT 24) item))
      """
          .formatted(PAGE);

  private static final String VIEWS =
      """
      {"views": {
        "seller": {"table": "seller", "columns": ["name", "rating"]},
        "category": {"table": "category", "columns": ["name"]},
        "label": {"table": "price_label", "columns": ["label"]},
        "page": {
          "table": "product", "columns": ["id", "title", "description"],
          "reference": {"seller": {"view": "seller", "on": ["seller_id"]},
                        "category": {"view": "category", "on": ["category_id"]}},
          "embed": {"variants": {"table": "variant", "on": ["product_id"], "columns": ["sku", "price"],
                                 "reference": {"label": {"view": "label", "on": ["label_id"]}}},
                    "images": {"table": "image", "on": ["product_id"], "columns": ["url"]}}},
        "top": {"table": "product", "key": ["category_id"], "columns": ["id"], "list": true,
                "where": {"is_active": true}, "order_by": ["rank desc"], "limit": 24,
                "reference": {"page": {"view": "page", "on": ["id"]}}}}}
      """;

  int getCategoryCount() {
    return Math.ceilDiv(productCount, 250);
  }

  int getSellerCount() {
    return Math.ceilDiv(productCount, 100);
  }

  /** Creates and fills the tables in {@code schemaName}. Ids start at 0. */
  void createTables(LocalServer server, String schemaName) {
    server.runSql(
        """
        CREATE SCHEMA IF NOT EXISTS %1$s; SET search_path = %1$s; SELECT setseed(0);
        CREATE TABLE seller AS SELECT id, 'Seller ' || id AS name, round(random()::numeric * 5, 1) AS rating
          FROM generate_series(0, %3$d - 1) id;
        CREATE TABLE category AS SELECT id, 'Category ' || id AS name FROM generate_series(0, %4$d - 1) id;
        CREATE TABLE price_label AS SELECT id, 'Label ' || id AS label FROM generate_series(0, 7) id;
        CREATE TABLE product AS
          SELECT id, md5(id::text) AS title, repeat(md5(id::text), 6) AS description,
                 floor(random() * %3$d)::integer AS seller_id, floor(random() * %4$d)::integer AS category_id,
                 (random() * 1e6)::integer AS rank, random() < 0.9 AS is_active
            FROM generate_series(0, %2$d - 1) id;
        CREATE TABLE variant AS
          SELECT id, id / %5$d AS product_id, 'SKU-' || id AS sku, round(random()::numeric * 100, 2) AS price,
                 CASE WHEN random() < 0.33 THEN floor(random() * 8)::integer END AS label_id
            FROM generate_series(0, %5$d * %2$d - 1) id;
        CREATE TABLE image AS SELECT id, id / 2 AS product_id, '/images/' || md5(id::text) || '.jpg' AS url
          FROM generate_series(0, 2 * %2$d - 1) id;
        ALTER TABLE seller ADD PRIMARY KEY (id);
        ALTER TABLE category ADD PRIMARY KEY (id);
        ALTER TABLE price_label ADD PRIMARY KEY (id);
        ALTER TABLE product ADD PRIMARY KEY (id), ADD FOREIGN KEY (seller_id) REFERENCES seller,
          ADD FOREIGN KEY (category_id) REFERENCES category;
        ALTER TABLE variant ADD PRIMARY KEY (id), ADD FOREIGN KEY (product_id) REFERENCES product,
          ADD FOREIGN KEY (label_id) REFERENCES price_label;
        ALTER TABLE image ADD PRIMARY KEY (id), ADD FOREIGN KEY (product_id) REFERENCES product;
        CREATE INDEX ON product (category_id, rank DESC, id) WHERE is_active;
        CREATE INDEX ON variant (product_id, id);
        CREATE INDEX ON image (product_id, id)
        """
            .formatted(
                schemaName,
                productCount,
                getSellerCount(),
                getCategoryCount(),
                VARIANTS_PER_PRODUCT),
        "VACUUM ANALYZE");
  }

  /** Installs the views on the tables of the schema {@code public}. */
  static void installViews(LocalServer server) throws SQLException {
    try (Connection connection = server.openConnection()) {
      new Installer(connection).installViews(ViewFile.parseViews(VIEWS.getBytes(UTF_8)));
    }
  }
}
