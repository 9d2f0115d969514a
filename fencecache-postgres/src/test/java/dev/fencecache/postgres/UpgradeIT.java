package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.schema.Installer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A schema that an earlier release installed. */
class UpgradeIT extends PostgresFixture {
  @BeforeEach
  void installOldFormat() throws IOException, SQLException {
    new Installer(connection)
        .runScript(Files.readString(Path.of("src/test/resources/format-1.sql")));
  }

  @Test
  void servesOldFormatAndKeepsHistoryWhileInstallUpgradesIt() throws SQLException {
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    Transaction transaction =
        TestOrigin.createTransaction(TestOrigin.createWrite("product:1", "{\"price\": 11}"));
    Receipt receipt = origin.startCommit(transaction).join();
    runSql("UPDATE product SET price = 21 WHERE id = 2");
    assertThat(origin.listInvalidations(start)).containsExactly("product:1", "product:2");
    assertThat(describeDeployment()).contains("older format_version=1");

    installTable("product");

    LogPosition upgraded = origin.probe();
    assertThat(upgraded.historyId()).isEqualTo(start.historyId());
    assertThat(describeDeployment()).doesNotContain("format_version", "ERROR");
    assertThat(origin.readText("product:1")).contains("11");
    assertThat(origin.startCommit(transaction).join().versions()).isEqualTo(receipt.versions());
    runSql("DELETE FROM product WHERE id = 2");
    origin.commit(TestOrigin.createWrite("__fencecache:a", "value"));
    assertThat(origin.listInvalidations(upgraded)).containsExactly("product:2", "__fencecache:a");
  }

  @Test
  void uninstallsOldFormat() throws SQLException {
    var installer = new Installer(connection);

    installer.runScript(installer.planUninstall(List.of("product")));

    assertThat(describeDeployment()).contains("no table is installed");
    assertThat(queryLong(connection, "SELECT sum(price) FROM product")).isEqualTo(30);
  }

  private static String describeDeployment() {
    return DeploymentCheck.checkDeployment(new JdbcUrl(server.getUrl()), List.of(), List.of())
        .toString();
  }
}
