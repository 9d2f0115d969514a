package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableCatalog;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.ssl.NonValidatingFactory;
import org.postgresql.ssl.WrappedFactory;

/** How a commit converts JSON fields to column values. */
class CommitValueIT extends PostgresFixture {
  @AfterEach
  void resetSettings() throws SQLException {
    runSql("ALTER ROLE CURRENT_USER RESET ALL; ALTER DATABASE postgres RESET ALL");
    server.runSql("ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          jsonb[]       | ARRAY['[]']
          jsonb[]       | ARRAY['[1]', '[2, 3]', 'null', NULL, '"a"']
          jsonb[]       | '{{1,2},{3,4}}'
          json[]        | ARRAY['[1,  2]', '[3, 4]']
          steps         | ARRAY['[1]', '[2, 3]']
          jsonb         | 'null'
          json          | 'null'
          jsonb         | NULL
          integer[]     | '[0:1]={7,8}'
          timestamptz[] | '[0:0]={2026-01-01}'
          pair          | ROW('null', '[0:0]={1}')
          document[]    | '{"[1,2]","[3,4]"}'
          steps[]       | '{"{1,2}","{3,4}"}'
          section       | ROW('{"[1,2]","[3,4]"}', 'a=>1', concat(' (a,"b") ', chr(92)))
          section       | ROW('{{1,2},{3,4}}', '', '')
          section[]     | '{{NULL,"(,,)"},{"({},,NULL)",NULL}}'
          hstore[]      | ARRAY['a=>1']
          money[]       | '{1.50,NULL}'
          hstore        | 'a=>1,b=>NULL'
          """)
  void keepsColumnWhenReadValueIsWrittenBack(String type, String expression) throws SQLException {
    runSql(
        """
        CREATE EXTENSION hstore;
        CREATE DOMAIN steps AS jsonb[];
        CREATE DOMAIN document AS jsonb;
        CREATE TYPE section AS (blocks jsonb[], tags hstore, title text);
        CREATE TYPE pair AS (a jsonb, b integer[]);
        CREATE TABLE item (id integer PRIMARY KEY, value %1$s);
        INSERT INTO item VALUES (1, %2$s::%1$s)
        """
            .formatted(type, expression));
    installTable("item");
    TestOrigin origin = startPrimaryOrigin();
    String expectedRow = readRow(1);
    String json = origin.readText("item:1");
    String copy = json.replace("\"id\":1", "\"id\":2");

    origin.commit(createWrite("item:1", json));
    origin.commit(createWrite("item:1", json), createWrite("item:2", copy));

    assertThat(readRow(1)).isEqualTo(expectedRow);
    assertThat(origin.readText("item:2")).isEqualToIgnoringWhitespace(copy);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          size   | {"%s":7}
          size[] | [[null,{"%s":7}]]
          sizes  | [{"%s":7}]
          parcel | {"extra":{"any":1},"sizes":[{"%s":7}]}
          """)
  void rejectsUnknownFieldOfCompositeValue(String type, String template) throws SQLException {
    runSql(
        """
        CREATE TYPE size AS (width integer);
        CREATE DOMAIN sizes AS size[];
        CREATE TYPE parcel AS (extra jsonb, sizes sizes);
        CREATE TABLE item (id integer PRIMARY KEY, value %s)
        """
            .formatted(type));
    installTable("item");
    TestOrigin origin = startPrimaryOrigin();
    String json = "{\"value\":" + template + "}";

    assertThatThrownBy(() -> origin.commit(createWrite("item:1", json.formatted("widht"))))
        .hasMessageContainingAll("INVALID_REQUEST", "widht");
    origin.commit(createWrite("item:1", json.formatted("width")));
    assertThatThrownBy(() -> origin.commit(createWrite("item:1", json.formatted("Width"))))
        .hasMessageContainingAll("INVALID_REQUEST", "Width");

    assertThat(origin.readText("item:1")).contains("\"width\":7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          tsvector | "size:"
          hstore   | "size=>"
          label    | {"code":"too long"}
          label    | ["a"]
          label[]  | {}
          money[]  | [[[1]],[2]]
          money[]  | [[1],[[2]]]
          """)
  void rejectsMalformedValue(String type, String json) throws SQLException {
    runSql(
        """
        CREATE EXTENSION hstore;
        CREATE TYPE label AS (code varchar(2));
        CREATE TABLE item (id integer PRIMARY KEY, value %s)
        """
            .formatted(type));
    installTable("item");
    TestOrigin origin = startPrimaryOrigin();

    assertThatThrownBy(() -> origin.commit(createWrite("item:1", "{\"value\":" + json + "}")))
        .hasMessageContaining("INVALID_REQUEST");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          float8    | 0.30000000000000004 | 0.3                           | 0.3
          box[]     | {}                  | ["(1,1),(0,0)","(3,3),(2,2)"] | ["(1,1),(0,0)","(3,3),(2,2)"]
          integer[] | {1}                 | [[],[]]                       | []
          """)
  void updatesFieldOfComposite(String type, String oldLiteral, String json, String expectedJson)
      throws SQLException {
    runSql(
        """
        ALTER DATABASE postgres SET extra_float_digits = 0;
        CREATE TYPE shape AS (field %s);
        CREATE TABLE item (id integer PRIMARY KEY, value shape);
        INSERT INTO item VALUES (1, ROW('%s'))
        """
            .formatted(type, oldLiteral));
    installTable("item");
    TestOrigin origin = startPrimaryOrigin();

    origin.commit(createWrite("item:1", "{\"value\":{\"field\":" + json + "}}"));

    assertThat(origin.readText("item:1")).endsWith(":" + expectedJson + "}}");
  }

  /** No locale's notation for money has an exponent. */
  @Test
  void convertsNumberToMoneyAsNumeric() throws SQLException {
    runSql("CREATE TABLE item (id integer PRIMARY KEY, price money, prices money[])");
    installTable("item");

    startPrimaryOrigin().commit(createWrite("item:1", "{\"price\":1.5e1,\"prices\":[2.5e2]}"));

    assertThat(queryLong(connection, "SELECT (price + prices[1])::numeric FROM item"))
        .isEqualTo(265);
  }

  @Test
  void writesCompositeValuesInLargeOrderedTransaction() throws SQLException {
    runSql("CREATE TYPE size AS (width integer); ALTER TABLE product ADD size size UNIQUE");
    installTable("product");

    startPrimaryOrigin()
        .commit(
            IntStream.rangeClosed(1, 100)
                .mapToObj(id -> createWrite("product:" + id, "{\"size\":{\"width\":" + id + "}}"))
                .toArray(Write[]::new));

    assertThat(queryLong(connection, "SELECT sum((size).width) FROM product")).isEqualTo(5050);
  }

  @Test
  void parsesTimesWithSettingsOfRoleAndDatabase() throws SQLException {
    runSql(
        """
        CREATE TABLE item (id integer PRIMARY KEY, ends_on date, starts_at timestamptz);
        ALTER DATABASE postgres SET DateStyle = 'SQL, DMY';
        ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo';
        ALTER ROLE CURRENT_USER SET timezone = 'Asia/Kathmandu';
        SET TimeZone = 'UTC'
        """);
    installTable("item");

    startPrimaryOrigin()
        .commit(
            createWrite(
                "item:1", "{\"ends_on\":\"01/02/2026\",\"starts_at\":\"2026-03-01T09:00\"}"));

    assertThat(readRow(1)).isEqualTo("(1,2026-02-01,\"2026-03-01 03:15:00+00\")");
  }

  @ParameterizedTest
  @CsvSource({
    "sslmode=disable",
    "sslmode=disable&socketFactory=dev.fencecache.postgres.CommitValueIT$PlainSocketFactory",
    "sslmode=require&socketFactory=dev.fencecache.postgres.CommitValueIT$PlainSocketFactory",
    "sslmode=verify-full&channelBinding=require",
    "sslmode=require&sslfactory=org.postgresql.ssl.NonValidatingFactory",
    "sslfactory=dev.fencecache.postgres.CommitValueIT$ParameterizedTlsFactory&custom=1"
  })
  void parsesTimesInZoneOfServerConfiguration(String urlParameters) throws SQLException {
    runSql(
        "CREATE TABLE item (id integer PRIMARY KEY, starts_at timestamptz); SET TimeZone = 'UTC'");
    installTable("item");
    runShell(
        """
        cd data && [ -f server.key ] || openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test \
        -addext subjectAltName=IP:127.0.0.1 -keyout server.key -out server.crt \
        && chown --reference=. server.key server.crt
        """);
    server.changeSetting("TimeZone", "Asia/Kathmandu");
    server.changeSetting("ssl", "on");
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT current_setting('ssl')::bool::int") == 1);
    var url =
        new JdbcUrl(
            "%s&%s&sslrootcert=%s/data/server.crt"
                .formatted(server.getUrl(), urlParameters, server.getDirectory()));

    startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(new Instance(PRIMARY_ID, url, true)))
        .commit(createWrite("item:1", "{\"starts_at\":\"2026-03-01T09:00\"}"));

    assertThat(readRow(1)).isEqualTo("(1,\"2026-03-01 03:15:00+00\")");
  }

  @Test
  void ignoresDateOrderThatPooledSessionHasKept() throws SQLException {
    runSql("CREATE TABLE item (id integer PRIMARY KEY, ends_on date); SET DateStyle = 'ISO, DMY'");
    installTable("item");
    startPrimaryOrigin().probe();
    var transaction =
        TestOrigin.createTransaction(createWrite("item:1", "{\"ends_on\":\"01/02/2026\"}"));

    CommitStatement.applyTransactions(
        connection,
        TableCatalog.load(connection),
        List.of(new CommitStatement.Request(transaction, Long.MAX_VALUE, null)),
        0,
        Duration.ofMinutes(1));

    assertThat(readRow(1)).isEqualTo("(1,2026-01-02)");
  }

  public static final class PlainSocketFactory extends WrappedFactory {
    @Override
    public Socket createSocket() {
      return new Socket();
    }
  }

  /** Reads its parameter as a map entry, which excludes the defaults of {@link Properties}. */
  public static final class ParameterizedTlsFactory extends NonValidatingFactory {
    public ParameterizedTlsFactory(Properties properties) throws GeneralSecurityException {
      super(properties.get("custom").toString());
    }
  }

  private String readRow(int id) throws SQLException {
    return Sql.queryRow(connection, "SELECT item::text FROM item WHERE id = ?", id)
        .getString("item");
  }
}
