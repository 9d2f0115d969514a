package dev.fencecache.postgres.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
        "jdbc:postgresql://a:secret@localhost:5432/shop",
        "jdbc:postgresql://localhost:port/shop?password=secret",
        "jdbc:postgresql://localhost/shop&password=secret",
        "jdbc:postgresql://localhost:1,localhost:2/shop?password=secret"
      })
  void rejectsMalformedUrlWithoutRepeatingPassword(String url) {
    assertThatThrownBy(() -> new JdbcUrl(url))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("secret");
  }
}
