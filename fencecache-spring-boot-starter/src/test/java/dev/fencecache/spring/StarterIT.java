package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.springframework.test.web.servlet.request.MockMvcRequestBuilders.asyncDispatch;
import static org.springframework.test.web.servlet.request.MockMvcRequestBuilders.get;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.launcher.node.InProcessServer;
import dev.fencecache.launcher.process.PortReservation;
import dev.fencecache.postgres.local.LocalServer;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.boot.actuate.health.HealthIndicator;
import org.springframework.boot.actuate.health.Status;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.autoconfigure.http.HttpMessageConvertersAutoConfiguration;
import org.springframework.boot.autoconfigure.task.TaskExecutionAutoConfiguration;
import org.springframework.boot.autoconfigure.web.servlet.WebMvcAutoConfiguration;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.boot.test.context.runner.ReactiveWebApplicationContextRunner;
import org.springframework.boot.test.context.runner.WebApplicationContextRunner;
import org.springframework.dao.TypeMismatchDataAccessException;
import org.springframework.mock.web.MockHttpServletResponse;
import org.springframework.test.web.servlet.MockMvc;
import org.springframework.test.web.servlet.MvcResult;
import org.springframework.test.web.servlet.setup.MockMvcBuilders;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.WebApplicationContext;

/** A second client stands in for SQL: the application's own client learns of its writes late. */
class StarterIT {
  private static final int EDIT_COUNT = 20;

  record Product(BigDecimal listPrice, Instant updatedAt) {}

  private final InProcessServer server = InProcessServer.start();
  private final FenceCacheClient writer = server.createClient();
  private final String seeds = "fencecache.seeds=" + String.join(",", server.getSeeds());
  private final ApplicationContextRunner plainRunner =
      new ApplicationContextRunner()
          .withClassLoader(
              new FilteredClassLoader(
                  "jakarta.servlet", "io.micrometer.core", "org.springframework.boot.actuate"))
          .withConfiguration(AutoConfigurations.of(FenceCacheAutoConfiguration.class))
          .withBean(CountingTransactionManager.class, writer);
  private final WebApplicationContextRunner webRunner =
      new WebApplicationContextRunner()
          .withConfiguration(
              AutoConfigurations.of(
                  FenceCacheAutoConfiguration.class,
                  WebMvcAutoConfiguration.class,
                  TaskExecutionAutoConfiguration.class,
                  HttpMessageConvertersAutoConfiguration.class))
          .withPropertyValues(seeds)
          .withBean(CountingTransactionManager.class, writer)
          .withBean(CounterController.class);

  @AfterEach
  void stopServer() {
    writer.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/edit",
        "/edit-and-redirect",
        "/edit-asynchronously",
        "/edit-in-task",
        "/edit-elsewhere"
      })
  void showsEachEditToItsUser(String editPath) {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int count = 1; count <= EDIT_COUNT; count++) {
            browser.sendRequest(editPath);
            assertThat(browser.readCount()).isEqualTo(count);
          }
        });
  }

  @Test
  void showsEditAfterSlowResponseRestoresOlderToken() {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int count = 1; count <= EDIT_COUNT; count++) {
            browser.readCount();
            Cookie olderToken = browser.cookies.get("fencecache_session");
            browser.sendRequest("/edit");
            browser.cookies.put(olderToken.getName(), olderToken);

            assertThat(browser.readCount()).isEqualTo(count);
          }
        });
  }

  @Test
  void setsNoCookieForReadOnlyOrRolledBackTransaction() {
    webRunner.run(
        context -> assertThat(new Browser(context).sendRequest("/no-edit").getCookies()).isEmpty());
  }

  @Test
  void replacesMalformedAndForgedTokens() {
    writer.commitValue("count", "7", Codec.UTF_8);
    String forgedToken =
        ClientEngine.formatToken(
            new LogPosition(writer.get("count").getHistoryId(), Long.MAX_VALUE / 2));
    webRunner.run(
        context -> {
          for (String value : List.of("garbage", "." + forgedToken)) {
            var browser = new Browser(context);
            browser.cookies.put("fencecache_session", new Cookie("fencecache_session", value));

            assertThat(browser.readCount()).isEqualTo(7);
            assertThat(browser.cookies.get("fencecache_session").getValue()).isNotEqualTo(value);
          }
        });
  }

  @Test
  void refusesTokenOfLostHistoryOnce() {
    String token = ClientEngine.formatToken(new LogPosition(12345, 1));
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          browser.sendRequest("/edit");
          browser.cookies.put("fencecache_session", new Cookie("fencecache_session", "." + token));

          MockHttpServletResponse refusal = browser.sendRequest("/count");

          assertThat(refusal.getStatus()).isEqualTo(503);
          assertThat(refusal.getHeader("Retry-After")).isEqualTo("1");
          assertThat(browser.readCount()).isEqualTo(1);
        });
  }

  @Test
  void commitsButIsUnhealthyWithoutCache() {
    webRunner.run(
        context -> {
          HealthIndicator indicator = context.getBean(HealthIndicator.class);
          assertThat(indicator.health().getStatus()).isEqualTo(Status.UP);
          var browser = new Browser(context);

          context.getBean(FenceCacheClient.class).close();

          assertThat(browser.sendRequest("/edit").getStatus()).isEqualTo(200);
          assertThat(browser.cookies).containsKey("fencecache_commit");
          assertThat(browser.sendRequest("/count").getStatus()).isEqualTo(503);
          assertThat(indicator.health().getStatus()).isEqualTo(Status.DOWN);
        });
  }

  @Test
  void showsEditToAfterCommitCallbackOutsideRequest() {
    plainRunner
        .withPropertyValues(seeds)
        .run(
            context -> {
              var transactions =
                  new TransactionTemplate(context.getBean(PlatformTransactionManager.class));
              var seenCount = new AtomicInteger();
              var callback =
                  new TransactionSynchronization() {
                    @Override
                    public void afterCommit() {
                      seenCount.set(
                          context
                              .getBean(FenceCacheTemplate.class)
                              .get("count", Integer.class)
                              .orElse(0));
                    }
                  };
              for (int count = 1; count <= EDIT_COUNT; count++) {
                transactions.executeWithoutResult(
                    status -> TransactionSynchronizationManager.registerSynchronization(callback));
                assertThat(seenCount).hasValue(count);
              }
            });
  }

  @Test
  void decodesColumnsAndRefusesLossyConversion() {
    String json = "{\"id\":1,\"list_price\":19.90,\"updated_at\":\"2030-01-02T03:04:05+00:00\"}";
    writer.commitValue("product:1", json, Codec.UTF_8);
    writer.commitValue("top:1", "[" + json + "]", Codec.UTF_8);
    writer.commitValue("price", "19.90", Codec.UTF_8);
    var expected = new Product(new BigDecimal("19.90"), Instant.parse("2030-01-02T03:04:05Z"));
    plainRunner
        .withPropertyValues(seeds)
        .run(
            context -> {
              FenceCacheTemplate cache = context.getBean(FenceCacheTemplate.class);

              assertThat(cache.get("product:1", Product.class)).contains(expected);
              assertThat(cache.getList("top:1", Product.class)).containsExactly(expected);
              assertThat(cache.getAll(List.of("product:2", "product:1"), Product.class))
                  .isEqualTo(Map.of("product:1", expected));
              assertThatThrownBy(() -> cache.get("price", Integer.class))
                  .isInstanceOf(TypeMismatchDataAccessException.class)
                  .hasMessageContaining("key=\"price\"");
            });
  }

  @Test
  void namesMissingProperty() {
    plainRunner.run(
        context ->
            assertThat(context).getFailure().rootCause().hasMessageContaining("fencecache.seeds"));
  }

  @Test
  void refusesReactiveApplication() {
    new ReactiveWebApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(FenceCacheAutoConfiguration.class))
        .withPropertyValues(seeds)
        .run(
            context ->
                assertThat(context).getFailure().rootCause().hasMessageContaining("WebFlux"));
  }

  @Test
  void recordsJdbcWritesOutsideSpringTransactions() throws IOException {
    try (var ports = PortReservation.reserve(1);
        var database =
            LocalServer.createPrimary(ProcessBuilder::start, ports.getPorts().get(0), List.of())) {
      database.start();
      database.runSql("CREATE TABLE product (updated_at date)");
      var dataSource = new PGSimpleDataSource();
      dataSource.setUrl(database.getUrl());
      webRunner
          .withBean(PGSimpleDataSource.class, () -> dataSource)
          .withBean(JdbcController.class)
          .run(
              context -> {
                for (String path : List.of("/update", "/insert-returning", "/commit-batch")) {
                  assertThat(new Browser(context).sendRequest(path).getCookie("fencecache_commit"))
                      .as(path)
                      .isNotNull();
                }
                assertThat(new Browser(context).sendRequest("/select").getCookies()).isEmpty();
              });
    }
  }

  @RestController
  record JdbcController(PGSimpleDataSource dataSource) {
    @GetMapping("/update")
    int updateRows() throws SQLException {
      try (Connection connection = dataSource.getConnection()) {
        return connection.createStatement().executeUpdate("UPDATE product SET updated_at = now()");
      }
    }

    @GetMapping("/insert-returning")
    boolean insertRow() throws SQLException {
      return runQuery("INSERT INTO product VALUES (now()) RETURNING *");
    }

    @GetMapping("/select")
    boolean selectRows() throws SQLException {
      return runQuery("SELECT updated_at FROM product");
    }

    @GetMapping("/commit-batch")
    void commitBatch() throws SQLException {
      try (Connection connection = dataSource.getConnection();
          Statement statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        statement.addBatch("DELETE FROM product");
        statement.executeBatch();
        statement.getConnection().commit();
      }
    }

    private boolean runQuery(String sql) throws SQLException {
      try (Connection connection = dataSource.getConnection()) {
        return connection.prepareStatement(sql).executeQuery().next();
      }
    }
  }

  /** Each writing transaction increments the row "count". */
  static final class CountingTransactionManager extends AbstractPlatformTransactionManager {
    private final FenceCacheClient writer;
    private final AtomicInteger count = new AtomicInteger();

    CountingTransactionManager(FenceCacheClient writer) {
      this.writer = writer;
    }

    @Override
    protected Object doGetTransaction() {
      return new Object();
    }

    @Override
    protected void doBegin(Object transaction, TransactionDefinition definition) {}

    @Override
    protected void doCommit(DefaultTransactionStatus status) {
      if (!status.isReadOnly()) {
        incrementCount();
      }
    }

    void incrementCount() {
      writer.commitValue("count", Integer.toString(count.incrementAndGet()), Codec.UTF_8);
    }

    @Override
    protected void doRollback(DefaultTransactionStatus status) {}
  }

  @RestController
  record CounterController(
      FenceCacheTemplate cache, CountingTransactionManager manager, Executor executor) {
    @GetMapping("/count")
    int readCount() {
      return cache.get("count", Integer.class).orElse(0);
    }

    @GetMapping("/edit")
    String commitEdit() {
      return new TransactionTemplate(manager).execute(status -> "saved");
    }

    @GetMapping("/edit-and-redirect")
    void commitEditAndRedirect(HttpServletResponse response) throws IOException {
      response.sendRedirect(commitEdit());
    }

    @GetMapping("/edit-asynchronously")
    Callable<String> commitEditAsynchronously() {
      return this::commitEdit;
    }

    @GetMapping("/edit-in-task")
    CompletableFuture<String> commitEditInTask() {
      return CompletableFuture.supplyAsync(this::commitEdit, executor);
    }

    @GetMapping("/edit-elsewhere")
    void commitEditOutsideTransaction() {
      manager.incrementCount();
      cache.recordDatabaseCommit();
    }

    @GetMapping("/no-edit")
    void commitNothing() {
      var transactions = new TransactionTemplate(manager);
      transactions.executeWithoutResult(status -> status.setRollbackOnly());
      transactions.setReadOnly(true);
      transactions.executeWithoutResult(status -> {});
    }
  }

  private static final class Browser {
    final Map<String, Cookie> cookies = new HashMap<>();
    private final MockMvc mvc;

    Browser(WebApplicationContext context) {
      mvc =
          MockMvcBuilders.webAppContextSetup(context)
              .addFilters(context.getBean(SessionCookieFilter.class))
              .build();
    }

    int readCount() throws Exception {
      return Integer.parseInt(sendRequest("/count").getContentAsString());
    }

    MockHttpServletResponse sendRequest(String path) throws Exception {
      var request = get(path);
      cookies.values().forEach(request::cookie);
      MvcResult result = mvc.perform(request).andReturn();
      if (result.getRequest().isAsyncStarted()) {
        result = mvc.perform(asyncDispatch(result)).andReturn();
      }
      for (Cookie cookie : result.getResponse().getCookies()) {
        cookies.put(cookie.getName(), cookie);
      }
      return result.getResponse();
    }
  }
}
