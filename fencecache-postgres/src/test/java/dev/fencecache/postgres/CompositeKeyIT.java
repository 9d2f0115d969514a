package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keys of several columns, dates and times. */
class CompositeKeyIT extends PostgresFixture {
  @Test
  void readsAndCommitsRowsWithEncodedParts() throws SQLException {
    runSql(
        "CREATE TABLE translation (title text, locale text, id integer, PRIMARY KEY (id, locale))");
    installTable("translation", "title");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    String key = "translation:42:a%3Ab%253A";

    origin.commit(
        createWrite(key, "{\"title\": \"x\"}", Answer.NO_VERSION),
        createWrite("translation:42:", "{}"));
    origin.commit(
        createWrite(key, "{\"locale\": \"a:b%3A\", \"title\": \"y\"}", origin.read(key).version()));

    assertThat(origin.readText(key)).isEqualTo("{\"title\":\"y\",\"locale\":\"a:b%3A\",\"id\":42}");
    assertThat(List.of("translation:42", "translation:42:a:b%253A", "translation:42:a%3ab%253A"))
        .allMatch(other -> origin.readText(other) == null);
    assertThatThrownBy(() -> origin.commit(createWrite(key, "{\"locale\": \"de\"}")))
        .hasMessageContaining("field=locale");
    origin.commit(createWrite(key, null));
    runSql("UPDATE translation SET locale = 'de'");
    assertThat(origin.listInvalidations(start))
        .containsExactlyInAnyOrder(
            key, key, key, "translation:42:", "translation:42:", "translation:42:de");
  }

  @Test
  void spellsDatesAndTimesAlikeInEverySession() throws SQLException {
    runSql("CREATE TABLE slot (day date, at timestamptz, PRIMARY KEY (day, at))");
    installTable("slot");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    List<String> keys =
        List.of(
            "slot:2024-02-29:2024-02-29T06%3A30%3A00Z",
            "slot:12024-01-02:2024-01-01T00%3A00%3A00.25Z",
            "slot:0045-02-29 BC:0044-03-15T12%3A00%3A00Z BC",
            "slot:infinity:-infinity");

    server.runProgram(
        "psql",
        "--command=SET DateStyle = German; SET TimeZone = 'Asia/Kolkata'",
        "--command",
        """
        INSERT INTO slot VALUES ('2024-02-29', '2024-02-29 12:00'), ('12024-01-02', '2024-01-01 0:0:0.250Z'),
          ('0045-02-29 BC', '0044-03-15 12:00Z BC'), ('infinity', '-infinity')
        """);

    assertThat(origin.listInvalidations(start)).containsExactlyInAnyOrderElementsOf(keys);
    for (String key : keys) {
      assertThat(origin.readText(key)).isNotNull();
      origin.commit(createWrite(key, origin.readText(key), origin.read(key).version()));
    }
    assertThat(
            List.of(
                "slot:2023-02-29:infinity",
                "slot:0000-01-01:infinity",
                "slot:9999999-01-01:infinity",
                "slot:today:now",
                "slot:2024-02-29:2024-02-29T06%3A30%3A00.000Z"))
        .allMatch(key -> origin.readText(key) == null);
  }
}
