package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Extensions whose operators are in the role's {@code search_path}. */
class ExtensionIT extends ViewFixture {
  @Test
  void installsAndRecordsWritesWithIntarray() throws SQLException {
    runSql("CREATE EXTENSION intarray SCHEMA public");
    installTable("product");
    installViews("\"row\": {\"table\": \"product\"}");
    TestOrigin origin = startPrimaryOrigin();
    long rowVersion = origin.read("product:42").version();
    long viewVersion = origin.read("row:42").version();

    runSql("UPDATE product SET rank = rank + 1");
    origin.probe();

    assertThat(origin.read("product:42").version()).isGreaterThan(rowVersion);
    assertThat(origin.read("row:42").version()).isGreaterThan(viewVersion);
  }
}
