package dev.fencecache.postgres.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JdbcUrlTest {
  @Test
  void printsNoCredentials() {
    assertThat(new JdbcUrl("jdbc:postgresql://localhost/shop?user=a&password=secret"))
        .hasToString("localhost:5432/shop");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgres://a:secret@localhost/shop",
        "jdbc:postgresql://a:secret@localhost/shop",
        "jdbc:postgresql://a:secret/?@localhost/shop",
        "jdbc:postgresql://localhost;Password=secret/shop",
        "jdbc:postgresql://localhost/shop?user=a;password=secret",
        "jdbc:postgresql://a:secret@localhost:5432/shop",
        "jdbc:postgresql://localhost:port/shop?password=secret",
        "jdbc:postgresql://localhost/shop&password=secret",
        "jdbc:postgresql://localhost:1,localhost:2/shop?password=secret"
      })
  void rejectsMalformedUrlWithoutRepeatingPassword(String url) {
    var log = new ByteArrayOutputStream();
    var handler = new StreamHandler(log, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    try {
      assertThatThrownBy(() -> new JdbcUrl(url))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("secret");
    } finally {
      Logger.getLogger("").removeHandler(handler);
      handler.close();
    }
    assertThat(log.toString(UTF_8)).doesNotContain("secret");
  }
}
