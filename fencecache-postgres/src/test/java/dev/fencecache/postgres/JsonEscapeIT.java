package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Escapes that the type {@code json} stores and {@code text} cannot represent. */
class JsonEscapeIT extends PostgresFixture {
  @Test
  void storesEscapesInJsonColumnsOnly() throws SQLException {
    runSql(
        """
        CREATE DOMAIN document AS json;
        CREATE TABLE item (id text PRIMARY KEY, title text, payload json, "😀" document)
        """);
    installTable("item");
    TestOrigin origin = startPrimaryOrigin();
    String emoji = "\\ud83d\\ude00";

    for (String json :
        List.of(
            "{\"a\":\"\\u0000\"}",
            "\"\\u0000\"",
            "[\"\\ud800\", \"\\\\u0000\", \"\\uFDD0\", \"\\uFDD00000\"]",
            "null")) {
      origin.commit(
          createWrite(
              "item:😀",
              "{\"id\":\"%1$s\",\"title\":\"%1$s\",\"payload\":%2$s,\"%1$s\":%2$s}"
                  .formatted(emoji, json)));
      origin.commit(createWrite("item:😀", "{\"payload\":" + json + "}"));

      assertThat(origin.readText("item:😀"))
          .isEqualTo(
              "{\"id\":\"😀\",\"title\":\"😀\",\"payload\":%1$s,\"😀\":%1$s}".formatted(json));
    }
    assertThatThrownBy(
            () -> origin.commit(createWrite("item:a", "{\"title\":\"\\u0000\",\"payload\":1}")))
        .hasMessageContaining("unsupported Unicode escape sequence");
  }
}
