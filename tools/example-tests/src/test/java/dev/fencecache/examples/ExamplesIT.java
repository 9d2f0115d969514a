package dev.fencecache.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.net.CookieManager;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs two servers of the shop, and the recipes, on one PostgreSQL server over TLS. The miss counts
 * without a cookie or token depend on timing, so they are only printed.
 */
class ExamplesIT {
  private static final int EDIT_COUNT = 100;
  private static final String PYTHON = "/usr/bin/python3";

  @TempDir static Path directory;
  @AutoClose private static PortReservation ports;
  @AutoClose private static LocalServer database;
  @AutoClose private static TestCluster cluster;
  private static Deployment deployment;
  @AutoClose private static ShopServer editServer;
  @AutoClose private static ShopServer pageServer;
  @AutoClose private static ShopServer boot4Server;

  @AutoClose
  private final HttpClient seller =
      HttpClient.newBuilder().cookieHandler(new CookieManager()).build();

  @AutoClose private final HttpClient userWithoutCookies = HttpClient.newHttpClient();

  @BeforeAll
  static void startShop() throws IOException {
    ports = PortReservation.reserve(4);
    database = LocalServer.createPrimary(OwnedProcesses::start, ports.getPorts().get(0), List.of());
    database.start();
    database.runSql(Files.readString(ShopServer.PROJECT_DIRECTORY.resolve("schema.sql")));
    CommandResult.runCommand(
            "postgres",
            "install",
            "--url=" + database.getUrl(),
            "--views=" + ShopServer.PROJECT_DIRECTORY.resolve("views.json"))
        .assertSuccess();
    cluster =
        TestCluster.start(
            directory,
            "--postgres-url=" + database.getUrl(),
            "--tls",
            "--caches=1",
            "--relays=1",
            "--gateways=1");
    deployment = cluster.loadDeployment();
    Map<String, String> environment =
        Map.of(
            "SPRING_DATASOURCE_URL",
            database.getUrl(),
            "FENCECACHE_SEEDS",
            String.join(",", deployment.listSeeds()),
            "FENCECACHE_CAFILE",
            directory + "/secrets/ca.pem",
            "FENCECACHE_CREDENTIALFILE",
            directory + "/secrets/read.credential");
    editServer =
        ShopServer.launch(
            ShopServer.PROJECT_DIRECTORY, ports.getPorts().get(1), environment, directory);
    pageServer =
        ShopServer.launch(
            ShopServer.PROJECT_DIRECTORY, ports.getPorts().get(2), environment, directory);
    boot4Server =
        ShopServer.launch(
            ShopServer.BOOT_4_PROJECT_DIRECTORY, ports.getPorts().get(3), environment, directory);
    boot4Server.waitUntilStarted();
    editServer.waitUntilStarted();
    pageServer.waitUntilStarted();
  }

  @Test
  void sellerMissesNoOwnJpaEditOnAnotherServer() throws Exception {
    int missCount = countJpaMisses(seller);

    System.out.printf(
        "JPA: %d misses with cookies, %d without%n", missCount, countJpaMisses(userWithoutCookies));
    assertThat(missCount).isZero();
  }

  @Test
  void pageSlugAndListingsFollowEditsOfEachKind() throws Exception {
    assertThat(fetchBody("/p/product-100")).contains("Product 100", "Kitchen", "Flash sale");
    assertThat(fetchBody("/categories/1/products")).startsWith("[{\"id\":100,");
    assertThat(fetchBody("/categories/2/products")).startsWith("[{\"id\":99,");

    editServer.sendEdit(seller, "PUT", "/products/100", "{\"title\":\"Lamp\",\"categoryId\":2}");
    editServer.sendEdit(seller, "PUT", "/variants/100-S", "{\"price\":111.00}");
    editServer.sendEdit(seller, "POST", "/products/100/images", "{\"url\":\"/side.jpg\"}");
    editServer.sendEdit(seller, "PUT", "/labels/1", "{\"label\":\"Last day\"}");

    assertThat(fetchBody("/p/product-100"))
        .isEqualTo(
            """
            {"id":100,"slug":"product-100","title":"Lamp","seller":{"name":"Acme"},\
            "category":{"name":"Lighting"},\
            "variants":[{"sku":"100-L","price":24.99,"priceLabel":null},\
            {"sku":"100-S","price":111.00,"priceLabel":{"label":"Last day"}}],\
            "images":[{"url":"/images/100.jpg"},{"url":"/side.jpg"}]}\
            """);
    assertThat(fetchBody("/categories/1/products")).startsWith("[{\"id\":98,");
    assertThat(fetchBody("/categories/2/products")).startsWith("[{\"id\":100,");
    editServer.sendEdit(seller, "DELETE", "/products/100", "");
    assertThat(pageServer.fetchPage(seller, "/p/product-100").statusCode()).isEqualTo(404);
    assertThat(fetchBody("/categories/2/products")).startsWith("[{\"id\":99,");
  }

  @Test
  void categoryPageFollowsPriceAndDeactivation() throws Exception {
    editServer.sendEdit(seller, "PUT", "/variants/61-L", "{\"price\":0}");
    String page = fetchBody("/categories/2/pages/1");
    assertThat(page)
        .contains(
            """
            {"slug":"product-61","title":"Product 61","sellerName":"Globex",\
            "variants":{"count":2,"minPrice":0.00}}\
            """);
    int totalCount = Integer.parseInt(page.substring(page.indexOf(':') + 1, page.indexOf(',')));

    editServer.sendEdit(seller, "DELETE", "/products/61", "");

    assertThat(fetchBody("/categories/2/pages/1")).doesNotContain("product-61");
    assertThat(fetchBody("/categories/2/pages/4"))
        .isEqualTo("{\"totalCount\":" + (totalCount - 1) + ",\"items\":[]}");
    assertThat(pageServer.fetchPage(seller, "/categories/2/pages/0").statusCode()).isEqualTo(404);
  }

  @Test
  void browserPagesThroughCategoryAndSeesOwnEdit() throws Exception {
    database.runSql(
        """
        INSERT INTO category VALUES (3, 'Garden');
        INSERT INTO product SELECT n, 1, 3, 'product-' || n, 'Product ' || n, n FROM generate_series(201, 230) n;
        INSERT INTO variant SELECT n || '-S', n, NULL, 1000 - n FROM generate_series(201, 230) n
        """);

    String views =
        runRecipe(
            "node",
            "src/test/recipes/browse-category.js",
            pageServer.createUrl("/category.html?id=3"));

    assertThat(views)
        .isEqualTo(
            """
            30 products, page 1 of 2; 24 from Product 230; Next
            30 products, page 2 of 2; 6 from Product 206; Previous
            30 products, page 1 of 2; 24 from Product 230; Next
            29 products, page 1 of 2; 24 from Product 229; Next
            29 products, page 2 of 2; 5 from Product 205; Previous\
            """);
  }

  @Test
  void showsOwnEditsAndHealthOnSpringBoot4() throws Exception {
    for (int index = 0; index < 20; index++) {
      boot4Server.sendEdit(
          seller, "PUT", "/products/50", "{\"title\":\"Edit " + index + "\",\"categoryId\":1}");
      assertThat(boot4Server.fetchPage(seller, "/p/product-50").body())
          .contains("Edit " + index)
          .isEqualTo(fetchBody("/p/product-50"));
    }
    assertThat(boot4Server.fetchPage(seller, "/actuator/health").body())
        .contains("\"fencecache\":{\"status\":\"UP\"}");
    assertThat(boot4Server.fetchPage(seller, "/actuator/metrics/cache.gets").body())
        .contains("fencecache");
  }

  @Test
  void reportsHealthAndMetrics() throws Exception {
    assertThat(fetchBody("/actuator/health")).contains("\"fencecache\":{\"status\":\"UP\"}");
    assertThat(fetchBody("/actuator/metrics/cache.gets")).contains("fencecache");
  }

  @Test
  void pythonRecipeMissesNoOwnEdit() throws Exception {

    assertThat(runRecipe(PYTHON, "src/test/recipes/count_misses.py")).isEqualTo("0");
  }

  @Test
  void nodeRecipeMissesNoOwnEdit() throws Exception {
    String script = "src/test/recipes/count-misses.js";

    String missCount = runRecipe("node", script);

    System.out.printf(
        "Node: %s misses with the token, %s without%n",
        missCount, runRecipe("node", script, "no-token"));
    assertThat(missCount).isEqualTo("0");
  }

  private static int countJpaMisses(HttpClient user) throws Exception {
    int missCount = 0;
    for (int count = 0; count < EDIT_COUNT; count++) {
      String title = UUID.randomUUID().toString();
      editServer.sendEdit(
          user, "PUT", "/products/1", "{\"title\":\"" + title + "\",\"categoryId\":2}");
      HttpResponse<String> page = pageServer.fetchPage(user, "/products/1");
      assertThat(page.statusCode()).as(page.body()).isEqualTo(200);
      missCount += page.body().contains(title) ? 0 : 1;
    }
    return missCount;
  }

  private String fetchBody(String path) throws Exception {
    return pageServer.fetchPage(seller, path).body();
  }

  private static String runRecipe(String... command) throws IOException {
    String authorityFile = deployment.secrets().getAuthorityCertificateFile().toString();
    String cacheUrl =
        "rediss://:%s@127.0.0.1:%d"
            .formatted(
                deployment.secrets().readCredential(Permission.READ),
                deployment.config().getMember("gateway-1").respPort());
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.command().addAll(0, List.of("timeout", "120"));
    builder
        .environment()
        .putAll(
            Map.of(
                "CACHE_URL", cacheUrl,
                "DATABASE_URL", database.getUrl().substring("jdbc:".length()),
                "SSL_CERT_FILE", authorityFile,
                "NODE_EXTRA_CA_CERTS", authorityFile));
    return new String(builder.start().getInputStream().readAllBytes(), UTF_8).strip();
  }
}
