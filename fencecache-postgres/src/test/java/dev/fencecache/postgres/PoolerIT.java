package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolerIT extends PostgresFixture {
  @ParameterizedTest
  @CsvSource({"true, false, ''", "false, true, ''", "true, true, &prepareThreshold=1"})
  void namesStatementsBehindPoolerOnlyOnRequest(
      boolean expectsNames, boolean usesPooler, String parameters)
      throws IOException, SQLException {
    String url =
        usesPooler ? registerResource(new TestPooler(server, 1)).getUrl() : server.getUrl();
    var defaultUrl = url.replace("&prepareThreshold=0", "");
    TestOrigin.waitUntil(() -> canConnect(defaultUrl));

    Connection session =
        registerResource(new JdbcUrl(defaultUrl + parameters).openConnection(Duration.ZERO));

    assertThat(queryLong(session, "SELECT count(*) FROM pg_prepared_statements") > 0)
        .isEqualTo(expectsNames);
  }

  private static boolean canConnect(String url) {
    try {
      new JdbcUrl(url).openConnection(Duration.ZERO).close();
      return true;
    } catch (SQLException e) {
      return false;
    }
  }
}
