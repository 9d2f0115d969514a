package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.ViewFile;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a small normalized catalog. */
abstract class ViewFixture extends PostgresFixture {
  static final String CATALOG_VIEWS =
      """
      "seller": {"table": "seller", "columns": ["name"]},
      "label":  {"table": "price_label", "columns": ["label"]},
      "page": {
        "table": "product", "columns": ["id", "title"],
        "reference": {"seller": {"view": "seller", "on": ["seller_id"]}},
        "embed": {"variants": {
          "table": "variant", "on": ["product_id"], "columns": ["sku", "price"], "order_by": ["sku"],
          "reference": {"label": {"view": "label", "on": ["label_id"]}}}}},
      "slug": {"table": "product", "key": ["slug"], "columns": ["id"],
               "reference": {"page": {"view": "page", "on": ["id"]}}},
      "top":  {"table": "product", "key": ["category_id"], "columns": ["id"],
               "list": true, "where": {"is_active": true}, "order_by": ["rank desc"], "limit": 2}
      """;

  @BeforeEach
  void createCatalog() throws SQLException {
    runSql(
        """
        DROP TABLE product;
        CREATE TABLE seller (id integer PRIMARY KEY, name text, iban text);
        CREATE TABLE price_label (id smallint PRIMARY KEY, label text);
        CREATE TABLE product (
          id bigint PRIMARY KEY, title text, slug text UNIQUE, seller_id integer REFERENCES seller,
          category_id integer, rank integer, is_active boolean DEFAULT true, details json);
        CREATE INDEX ON product (category_id, rank DESC) WHERE is_active;
        CREATE TABLE variant (
          sku text PRIMARY KEY, product_id integer REFERENCES product ON DELETE CASCADE,
          price numeric, label_id smallint REFERENCES price_label, stock integer);
        CREATE INDEX ON variant (product_id);
        INSERT INTO seller VALUES (1, 'Acme', 'secret');
        INSERT INTO price_label VALUES (1, 'Sale');
        INSERT INTO product VALUES (42, 'Lamp', 'lamp', 1, 7, 5), (43, 'Desk', 'desk', NULL, 7, 9),
                                   (44, 'Rug', NULL, 1, 7, 5);
        INSERT INTO variant VALUES ('L-2', 42, 24.50, 1), ('L-1', 42, 19.99, NULL)
        """);
  }

  void installViews(String views) throws SQLException {
    new Installer(connection)
        .installViews(ViewFile.parseViews(("{\"views\": {" + views + "}}").getBytes(UTF_8)));
  }

  TestOrigin startOriginWithFrequentCleanup() {
    Duration interval = Duration.ofMillis(50);
    var settings =
        new PostgresSettings(
            List.of(createInstance(PRIMARY_ID, server)), READS_PER_SECOND, interval, interval);
    TestOrigin origin = registerResource(new TestOrigin(PRIMARY_ID, settings));
    origin.waitForMode(Mode.PRIMARY);
    return origin;
  }

  /** Returns the value with its references expanded, or null for an absent key. */
  static String readExpanded(TestOrigin origin, String key) {
    Answer answer = origin.read(key);
    byte[] value = answer.value();
    if (ViewTemplate.isTemplate(answer.version())) {
      ViewTemplate template = ViewTemplate.decode(value);
      var output = new byte[Limits.MAX_VALUE_BYTES];
      ByteBuffer buffer = ByteBuffer.wrap(output);
      template.writeSegment(0, buffer);
      for (int index = 0; index < template.getKeys().size(); index++) {
        String part = readExpanded(origin, template.getKeys().get(index).toString());
        template.writeSegment(index + 1, buffer.put(String.valueOf(part).getBytes(UTF_8)));
      }
      return new String(output, 0, buffer.position(), UTF_8);
    }
    return value == null ? null : new String(value, UTF_8);
  }
}
