package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A function that shadows {@code pg_backend_pid} stands in for a pooler's own process id. */
class PoolerIT extends PostgresFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | &currentSchema=pg_catalog
          false | &currentSchema=public,pg_catalog
          true  | &currentSchema=public,pg_catalog&prepareThreshold=1
          """)
  void namesStatementsBehindPoolerOnlyOnRequest(boolean expectsNames, String parameters)
      throws SQLException {
    runSql("CREATE FUNCTION public.pg_backend_pid() RETURNS integer RETURN 0");

    Connection session =
        registerResource(new JdbcUrl(server.getUrl() + parameters).openConnection(Duration.ZERO));

    assertThat(queryLong(session, "SELECT count(*) FROM pg_prepared_statements") > 0)
        .isEqualTo(expectsNames);
  }
}
