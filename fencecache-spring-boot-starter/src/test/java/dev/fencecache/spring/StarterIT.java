package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Session;
import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.SessionToken;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.launcher.node.InProcessServer;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.transport.PortReservation;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.GenericServlet;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.Date;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractCollection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.config.BeanPostProcessor;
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
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.core.task.TaskDecorator;
import org.springframework.dao.TypeMismatchDataAccessException;
import org.springframework.http.HttpMethod;
import org.springframework.http.ResponseEntity;
import org.springframework.mock.web.MockFilterChain;
import org.springframework.mock.web.MockHttpServletRequest;
import org.springframework.mock.web.MockHttpServletResponse;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.WebApplicationContext;
import org.springframework.web.context.annotation.RequestScope;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.filter.ForwardedHeaderFilter;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** A second client stands in for SQL: the application's own client learns of its writes late. */
class StarterIT {
  private static final int EDIT_COUNT = 20;
  private static final String WRITERS_ONLY = "fencecache.cookie.mode=writers-only";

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
        "/edit-elsewhere",
        "/edit-and-reset"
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
  void showsUndetectedEditOfUnsafeRequest() {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int count = 2; count <= 2 * EDIT_COUNT; count += 2) {
            MockHttpServletResponse response =
                browser.storeCookies(browser.fetchResponse(HttpMethod.POST, "/edit-read-edit"));

            assertThat(response.getContentAsString()).isEqualTo(Integer.toString(count - 1));
            assertThat(browser.readCount()).isEqualTo(count);
          }
        });
  }

  @Test
  void showsEditThatFollowsHeadersAndAnOverlappingRead() {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int count = 1; count <= EDIT_COUNT; count++) {
            browser.storeCookies(browser.fetchResponse(HttpMethod.POST, "/send-headers"));
            browser.readCount();
            context.getBean(CountingTransactionManager.class).incrementCount();

            assertThat(browser.readCount()).isEqualTo(count);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"/count", "/count-from-client", "/download", "/events", "/redirect"})
  void setsNoCookieForAnonymousReadWithWritersOnly(String path) {
    writer.commitValue("count", "7", Codec.UTF_8);
    webRunner
        .withPropertyValues(WRITERS_ONLY)
        .run(
            context -> {
              MockHttpServletResponse response = new Browser(context).sendRequest(path);

              assertThat(response.getStatus()).isIn(200, 302);
              assertThat(response.getHeaders("Set-Cookie")).isEmpty();
            });
  }

  @ParameterizedTest
  @CsvSource({"/count, 2", "/count-from-client, 2", "/redirect, 0"})
  void setsCookiesForAnonymousRequestOnlyIfItReads(String path, int expectedCount) {
    writer.commitValue("count", "7", Codec.UTF_8);
    webRunner.run(
        context ->
            assertThat(new Browser(context).sendRequest(path).getCookies()).hasSize(expectedCount));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/commit-in-session?count=1", "/commit-with-client?count=1", "/edit"})
  void startsSessionWithFirstWrite(String path) {
    webRunner
        .withPropertyValues(WRITERS_ONLY)
        .run(
            context -> {
              var browser = new Browser(context);
              browser.sendRequest(path);

              assertThat(browser.readCount()).isOne();
              assertThat(browser.cookies).containsKey("fencecache_session");
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"/count", "/count-from-client"})
  void probesOnlyForFirstReadOfRequestAfterEdit(String path) {
    var registration = new FilterRegistrationBean<Filter>();
    var unobservedAtEachRead = new ArrayList<Boolean>();
    webRunner
        .withBean(FilterRegistrationBean.class, () -> registration)
        .run(
            context -> {
              FenceCacheClient client = context.getBean(FenceCacheClient.class);
              registration.setFilter(
                  (request, response, chain) -> {
                    unobservedAtEachRead.add(client.hasUnobservedCommits());
                    chain.doFilter(request, response);
                    unobservedAtEachRead.add(client.hasUnobservedCommits());
                  });
              var browser = new Browser(context);
              browser.sendRequest("/edit");
              unobservedAtEachRead.clear();

              assertThat(browser.readNumber(path)).isOne();
              assertThat(unobservedAtEachRead).containsExactly(true, false);
            });
  }

  @Test
  void returnsNoOlderVersionFromClientBeanThanFromTemplate() {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int count = 1; count <= EDIT_COUNT; count++) {
            assertThat(browser.readNumber("/read-new-count")).isEqualTo(count);
            for (int index = 0; index < 5; index++) {
              assertThat(browser.readNumber("/count-from-client")).isEqualTo(count);
            }
          }
        });
  }

  @Test
  void showsEditThatFollowsHeadersOfRequestMarkedAsWriting() {
    webRunner.run(
        context -> {
          for (int count = 1; count <= EDIT_COUNT; count++) {
            var browser = new Browser(context);
            browser.sendRequest("/export");
            browser.readCount();
            context.getBean(CountingTransactionManager.class).incrementCount();

            assertThat(browser.readCount()).isEqualTo(count);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"/edit-with-writer", "/edit-with-stream"})
  void setsCookieBeforeFirstByteOfBody(String path) {
    webRunner.run(
        context ->
            assertThat(new Browser(context).sendRequest(path).getContentAsString())
                .contains("fencecache_commit="));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/commit-in-session?count=", "/read-new-count?count="})
  void keepsFloorOfResponseThatASlowOneOverwrites(String path) {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int count = 1; count <= EDIT_COUNT; count++) {
            browser.readCount();
            writer.commitValue("other", "1", Codec.UTF_8);
            MockHttpServletResponse slowResponse = browser.fetchResponse(HttpMethod.GET, "/other");
            browser.sendRequest(path + count);
            String floor = browser.cookies.get("fencecache_session").getValue();
            browser.storeCookies(slowResponse);

            assertThat(getHighestFloor(browser.sendRequest("/token").getContentAsString()))
                .isGreaterThanOrEqualTo(getHighestFloor(floor));
            assertThat(browser.cookies).hasSize(2);
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"24, 8", "200, 1"})
  void boundsMarkersOfConcurrentResponsesAndKeepsTheirFloors(int requestCount, int roundCount) {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int round = 0; round < roundCount; round++) {
            var responses = new ArrayDeque<MockHttpServletResponse>();
            for (int index = 0; index < requestCount; index++) {
              responses.push(browser.fetchResponse(HttpMethod.GET, "/read-new-count"));
            }
            String floor = responses.getFirst().getCookie("fencecache_session").getValue();
            responses.forEach(browser::storeCookies);

            assertThat(browser.cookies).hasSizeLessThan(48);
            assertThat(getHighestFloor(browser.sendRequest("/token").getContentAsString()))
                .isGreaterThanOrEqualTo(getHighestFloor(floor));
          }
        });
  }

  @Test
  void keepsCookieThatHandlerReadsAndReplaces() {
    webRunner.run(
        context ->
            assertThat(
                    new Browser(context)
                        .fetchResponse(HttpMethod.POST, "/login")
                        .getHeaders("Set-Cookie"))
                .map(header -> header.substring(0, header.indexOf('=')))
                .contains("login", "fencecache_commit"));
  }

  @Test
  void setsCookiesOnceBehindFilterThatAppendsAttribute() {
    var response =
        new HttpServletResponseWrapper(new MockHttpServletResponse()) {
          @Override
          public void addHeader(String name, String value) {
            super.addHeader(name, value + "; Secure");
          }
        };
    webRunner.run(
        context -> {
          context
              .getBean(SessionCookieFilter.class)
              .doFilter(
                  new MockHttpServletRequest("POST", "/"),
                  response,
                  (request, wrapper) -> wrapper.getWriter().print("body"));

          assertThat(response.getHeaders("Set-Cookie")).hasSize(2);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {Ordered.HIGHEST_PRECEDENCE, -100})
  void showsEditOfFilterToItsUserInFilter(int order) {
    var registration = new FilterRegistrationBean<Filter>();
    webRunner
        .withBean(FilterRegistrationBean.class, () -> registration)
        .run(
            context -> {
              CounterController counter = context.getBean(CounterController.class);
              registration.setOrder(order);
              registration.setFilter(
                  (request, response, chain) ->
                      response
                          .getWriter()
                          .print(
                              request.getParameter("edit") == null
                                  ? Integer.toString(counter.readCount())
                                  : counter.commitEdit()));
              var browser = new Browser(context);
              for (int count = 1; count <= EDIT_COUNT; count++) {
                assertThat(browser.sendRequest("/?edit=true").getCookie("fencecache_commit"))
                    .isNotNull();
                assertThat(browser.readCount()).isEqualTo(count);
              }
            });
  }

  @Test
  void bindsSessionWithoutRequestContextFilter() {
    webRunner.run(
        context -> {
          var response = new MockHttpServletResponse();
          context
              .getBean(SessionCookieFilter.class)
              .doFilter(
                  new MockHttpServletRequest("GET", "/"),
                  response,
                  (request, wrapper) -> context.getBean(CounterController.class).commitEdit());

          assertThat(response.getCookie("fencecache_commit")).isNotNull();
          assertThat(context.getBean(SessionLocator.class).findUserSession()).isEmpty();
        });
  }

  @Test
  void setsSecureCookieBehindForwardedHeaderFilter() {
    var registration = new FilterRegistrationBean<>(new ForwardedHeaderFilter());
    registration.setOrder(Ordered.HIGHEST_PRECEDENCE);
    var request = new MockHttpServletRequest("POST", "/");
    request.addHeader("X-Forwarded-Proto", "https");
    webRunner
        .withBean(FilterRegistrationBean.class, () -> registration)
        .run(
            context ->
                assertThat(runServlet(context, request, (wrapper, response) -> {}).getCookies())
                    .hasSize(2)
                    .allMatch(Cookie::getSecure));
  }

  @Test
  void setsCookieWhenAsyncContextCompletesWithoutBody() {
    var request = new MockHttpServletRequest("GET", "/");
    request.setAsyncSupported(true);
    webRunner.run(
        context -> {
          var asyncContext = new CompletableFuture<AsyncContext>();
          MockHttpServletResponse response =
              runServlet(
                  context,
                  request,
                  (wrapper, unused) -> asyncContext.complete(wrapper.startAsync()));

          asyncContext.join().start(context.getBean(CounterController.class)::commitEdit);
          asyncContext.join().complete();

          assertThat(response.getCookie("fencecache_commit")).isNotNull();
        });
  }

  @Test
  void deletesHostOnlyTokenIfContainerReturnsOneCookiePerName() {
    var request = new MockHttpServletRequest("GET", "/");
    request.setCookies(new Cookie("fencecache_session", "first"));
    request.addHeader("Cookie", "flag; fencecache_session=\"second\"");
    webRunner
        .withPropertyValues("fencecache.cookie.domain=shop.example")
        .run(
            context -> {
              CounterController counter = context.getBean(CounterController.class);

              assertThat(
                      runServlet(context, request, (wrapper, response) -> counter.readCount())
                          .getCookie("fencecache_session"))
                  .extracting(Cookie::getDomain, Cookie::getMaxAge)
                  .containsExactly(null, 0);
            });
  }

  @Test
  void deletesHostOnlyTokenWithFirstTokenOfDomain() {
    webRunner
        .withPropertyValues("fencecache.cookie.domain=shop.example")
        .run(
            context ->
                assertThat(
                        new Browser(context).sendRequest("/count").getCookie("fencecache_session"))
                    .extracting(Cookie::getDomain, Cookie::getMaxAge)
                    .containsExactly(null, 0));
  }

  /** Runs {@code handler} behind the filters, without Spring MVC. */
  private static MockHttpServletResponse runServlet(
      WebApplicationContext context,
      MockHttpServletRequest request,
      BiConsumer<ServletRequest, ServletResponse> handler)
      throws Exception {
    var servlet =
        new GenericServlet() {
          @Override
          public void service(ServletRequest filteredRequest, ServletResponse filteredResponse) {
            handler.accept(filteredRequest, filteredResponse);
          }
        };
    var response = new MockHttpServletResponse();
    new MockFilterChain(servlet, Browser.findFilters(context)).doFilter(request, response);
    return response;
  }

  @Test
  void setsCookieBeforeForwardEnds() {
    var request = new MockHttpServletRequest("GET", "/");
    webRunner.run(
        context -> {
          var cookieHeaders = new ArrayList<String>();
          BiConsumer<ServletRequest, ServletResponse> forwarder =
              (wrapper, unused) -> {
                request.setDispatcherType(DispatcherType.FORWARD);
                CounterController counter = context.getBean(CounterController.class);
                try {
                  cookieHeaders.addAll(
                      runServlet(context, request, (target, response) -> counter.commitEdit())
                          .getHeaders("Set-Cookie"));
                } catch (Exception e) {
                  throw new IllegalStateException(e);
                }
              };

          runServlet(context, request, forwarder);

          assertThat(cookieHeaders).anyMatch(header -> header.startsWith("fencecache_commit="));
        });
  }

  @Test
  void setsCookieDuringInclude() {
    webRunner.run(
        context -> {
          BiConsumer<ServletRequest, ServletResponse> handler =
              (request, response) -> {
                // Tomcat inserts a wrapper that ignores headers below all others.
                var innermost = (HttpServletResponseWrapper) response;
                while (innermost.getResponse() instanceof HttpServletResponseWrapper next) {
                  innermost = next;
                }
                innermost.setResponse(new MockHttpServletResponse());
                context.getBean(CounterController.class).commitEdit();
              };

          assertThat(
                  runServlet(context, new MockHttpServletRequest("GET", "/"), handler)
                      .getCookie("fencecache_commit"))
              .isNotNull();
        });
  }

  @Test
  void showsEditWithinExecute() {
    webRunner.run(
        context -> {
          CounterController counter = context.getBean(CounterController.class);
          for (int count = 1; count <= EDIT_COUNT; count++) {
            counter.readCount();
            byte[] value =
                counter
                    .cache()
                    .execute(
                        session -> {
                          counter.commitEdit();
                          return session.get("count").getValue();
                        });

            assertThat(value).asString().isEqualTo(Integer.toString(count));
          }
        });
  }

  @Test
  void recordsWriteThroughRequestScopedDataSource() {
    webRunner
        .withUserConfiguration(ScopedPoolConfiguration.class)
        .withBean(PoolController.class)
        .run(
            context ->
                assertThat(
                        new Browser(context)
                            .sendRequest("/pooled-connection")
                            .getCookie("fencecache_commit"))
                    .isNotNull());
  }

  @Test
  void countsRequestAsWritingOnlyIfItsConnectionCannotHaveProxy() {
    webRunner
        .withBean(CovariantPool.class)
        .withBean(PoolController.class)
        .run(
            context -> {
              assertThat(new Browser(context).sendRequest("/connection").getCookies()).isEmpty();
              assertThat(
                      new Browser(context)
                          .sendRequest("/pooled-connection")
                          .getCookie("fencecache_commit"))
                  .isNotNull();
            });
  }

  @Test
  void decodesAliasThatIsShadowedOnlyInAnotherObject() {
    record Address(String line1, @Nullable Map<String, String> metadata) {}
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonTypeName("parcel")
    record Parcel(String line1, BigDecimal price, byte count) {}
    String row =
        "{'type':'parcel','line_1':'a','price':1.10,'count':1,'metadata':{'line_1':'b','line1':'c'}}"
            .replace('\'', '"');
    writer.commitValue("row", row, Codec.UTF_8);
    writer.commitValue("overflow", row.replace(":1,", ":200,"), Codec.UTF_8);
    writer.commitValue("list", "[" + row + ",{\"line1\":\"d\",\"line_1\":\"e\"}]", Codec.UTF_8);
    webRunner.run(
        context -> {
          FenceCacheTemplate cache = context.getBean(FenceCacheTemplate.class);

          assertThat(cache.getList("list", Address.class))
              .containsExactly(
                  new Address("a", Map.of("line_1", "b", "line1", "c")), new Address("d", null));
          assertThat(cache.get("row", Parcel.class))
              .contains(new Parcel("a", new BigDecimal("1.10"), (byte) 1));
          assertThat(cache.get("row", Customer.class).orElseThrow().street.line1).isEqualTo("a");
          assertThatThrownBy(() -> cache.get("overflow", Parcel.class))
              .isInstanceOf(TypeMismatchDataAccessException.class);
        });
  }

  @Test
  void decodesSetterWhoseFirstWordIsOneLetter() {
    writer.commitValue("point", "{\"x_coord\":7}", Codec.UTF_8);
    webRunner.run(
        context ->
            assertThat(
                    context
                        .getBean(FenceCacheTemplate.class)
                        .get("point", Point.class)
                        .orElseThrow()
                        .xCoord)
                .isEqualTo(7));
  }

  private static long getHighestFloor(String cookieValue) {
    return SessionToken.parse(cookieValue.substring(cookieValue.lastIndexOf('.') + 1))
        .findHighestFloor()
        .position();
  }

  @Test
  void showsEditDespiteCookiesOfEarlierDomain() {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int count = 1; count <= EDIT_COUNT; count++) {
            browser.sendRequest("/edit");
            browser.cookies.values().removeIf(cookie -> cookie.getMaxAge() > 0);

            assertThat(browser.readCount()).isEqualTo(count);
            browser.cookies.forEach(browser.otherScopeCookies::putIfAbsent);
          }
        });
  }

  @Test
  void showsEditToClientBean() {
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          for (int count = 1; count <= EDIT_COUNT; count++) {
            browser.sendRequest("/edit");
            assertThat(browser.readNumber("/count-from-client")).isEqualTo(count);
          }
        });
  }

  @Test
  void recordsEditOfAsyncMethodOnOwnExecutor() {
    webRunner
        .withBean(TaskDecorator.class, () -> task -> task)
        .withUserConfiguration(AsyncController.class)
        .run(
            context ->
                assertThat(
                        new Browser(context).sendRequest("/async").getCookie("fencecache_commit"))
                    .isNotNull());
  }

  @Test
  void commitsInTaskThatOutlivesItsRequest() {
    var recycledRequest =
        new MockHttpServletRequest() {
          @Override
          public Object getAttribute(String name) {
            throw new IllegalStateException("the request has been recycled");
          }
        };
    webRunner.run(
        context -> {
          RequestContextHolder.setRequestAttributes(new ServletRequestAttributes(recycledRequest));
          try {
            assertThat(context.getBean(CounterController.class).commitEdit()).isEqualTo("saved");
          } finally {
            RequestContextHolder.resetRequestAttributes();
          }
        });
  }

  @Test
  void bindsOneTransactionToAllReferencesToAPool() {
    var pool = new PGSimpleDataSource();
    plainRunner
        .withPropertyValues(seeds)
        .withBean("first", DataSource.class, () -> pool)
        .withBean("second", DataSource.class, () -> pool)
        .run(
            context -> {
              Object first = context.getBean("first");
              Object alias = context.getAutowireCapableBeanFactory().initializeBean(first, "alias");
              TransactionSynchronizationManager.bindResource(first, "transaction");
              try {
                assertThat(List.of(pool, alias, context.getBean("second")))
                    .allMatch(TransactionSynchronizationManager::hasResource);
              } finally {
                TransactionSynchronizationManager.unbindResource(first);
              }
            });
  }

  @Test
  void labelsRowsOfCollectionThatChanges() {
    writer.commitValue("1", "1", Codec.UTF_8);
    writer.commitValue("2", "2", Codec.UTF_8);
    var changingKeys =
        new AbstractCollection<String>() {
          private int iterationCount;

          @Override
          public Iterator<String> iterator() {
            return List.of(Integer.toString(++iterationCount)).iterator();
          }

          @Override
          public int size() {
            return 1;
          }
        };
    webRunner.run(
        context ->
            assertThat(
                    context.getBean(FenceCacheTemplate.class).getAll(changingKeys, Integer.class))
                .isEqualTo(Map.of("1", 1)));
  }

  @Test
  void prefersModuleBeanToDiscoveredModule() {
    writer.commitValue("time", "1000", Codec.UTF_8);
    var deserializer =
        new JsonDeserializer<Instant>() {
          @Override
          public Instant deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            return Instant.ofEpochMilli(parser.getLongValue());
          }
        };
    webRunner
        .withBean(
            SimpleModule.class,
            () -> new SimpleModule().addDeserializer(Instant.class, deserializer))
        .run(
            context ->
                assertThat(context.getBean(FenceCacheTemplate.class).get("time", Instant.class))
                    .contains(Instant.ofEpochSecond(1)));
  }

  @Test
  void decodesJdbcTimesInDefaultTimeZone() {
    writer.commitValue("date", "\"2026-03-01\"", Codec.UTF_8);
    writer.commitValue("local", "\"2026-03-01T09:00:00.000001\"", Codec.UTF_8);
    writer.commitValue("utc", "\"2026-03-01T14:00:00.000001+00:00\"", Codec.UTF_8);
    TimeZone previousZone = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
    try {
      webRunner.run(
          context -> {
            FenceCacheTemplate cache = context.getBean(FenceCacheTemplate.class);
            Timestamp expected = Timestamp.valueOf("2026-03-01 09:00:00.000001");

            assertThat(cache.get("date", Date.class)).contains(Date.valueOf("2026-03-01"));
            assertThat(cache.get("local", Timestamp.class)).contains(expected);
            assertThat(cache.get("utc", Timestamp.class)).contains(expected);
          });
    } finally {
      TimeZone.setDefault(previousZone);
    }
  }

  @Test
  void decodesJdbcTimesInJacksonFormats() {
    record Sale(
        @JsonFormat(pattern = "dd.MM.yyyy HH:mm") Timestamp formatted,
        @JsonFormat(timezone = "Asia/Tokyo") Timestamp zoned,
        Timestamp quoted) {}
    writer.commitValue(
        "sale",
        "{\"formatted\":\"01.01.1970 00:01\",\"zoned\":\"1970-01-01T09:01:00\",\"quoted\":\"60000\"}",
        Codec.UTF_8);
    var expected = new Timestamp(60_000);
    webRunner.run(
        context ->
            assertThat(context.getBean(FenceCacheTemplate.class).get("sale", Sale.class))
                .contains(new Sale(expected, expected, expected)));
  }

  @Test
  void closesClientAfterBeansThatUseTemplate() {
    record Worker(FenceCacheTemplate cache) implements DisposableBean {
      @Override
      public void destroy() {
        cache.execute(session -> session.commitValue("state", "stopped", Codec.UTF_8));
      }
    }
    plainRunner
        .withPropertyValues(seeds)
        .withBean(Worker.class)
        .run(context -> assertThat(context).hasNotFailed());

    assertThat(writer.get("state", ReadOptions.primary()).getVersion()).isPositive();
  }

  @Test
  void passesPoolItsOwnConnection() {
    plainRunner
        .withPropertyValues(seeds)
        .withBean(SingleConnectionPool.class)
        .run(
            context -> {
              SingleConnectionPool pool = context.getBean(SingleConnectionPool.class);
              assertThat(pool.ownsConnection(pool.getConnection())).isTrue();
            });
  }

  @Test
  void observesCommitWithinTimeoutOfRead() {
    try (var ports = PortReservation.reserve(1)) {
      plainRunner
          .withPropertyValues(
              "fencecache.seeds=127.0.0.1:" + ports.getPorts().get(0),
              "fencecache.connect-timeout=0s")
          .run(
              context -> {
                FenceCacheTemplate cache = context.getBean(FenceCacheTemplate.class);
                ReadOptions options = ReadOptions.defaults().withTimeout(Duration.ofMillis(100));
                cache.recordDatabaseCommit();

                assertThatThrownBy(() -> cache.get("count", Integer.class, options))
                    .hasMessageContaining("timeout_ms=100");
              });
    }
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

  @ParameterizedTest
  @ValueSource(strings = {"/prefetch", "/prefetch-asynchronously"})
  void replacesForgedTokenWhoseErrorIsNotThrown(String path) {
    writer.commitValue("count", "7", Codec.UTF_8);
    var position = new LogPosition(writer.get("count").getHistoryId(), Long.MAX_VALUE / 2);
    var cookie = new Cookie("fencecache_session", "." + ClientEngine.formatToken(position));
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          browser.cookies.put(cookie.getName(), cookie);

          browser.sendRequest(path);

          assertThat(getHighestFloor(browser.cookies.get(cookie.getName()).getValue()))
              .isLessThan(position.position());
        });
  }

  @Test
  void wrapsDataSourceThatPostProcessorDependsOn() {
    record Auditor(DataSource dataSource) implements BeanPostProcessor, Ordered {
      @Override
      public int getOrder() {
        return HIGHEST_PRECEDENCE;
      }
    }
    plainRunner
        .withPropertyValues(seeds)
        .withBean(PGSimpleDataSource.class)
        .withBean(Auditor.class)
        .run(
            context ->
                assertThat(context.getBean(Auditor.class).dataSource())
                    .isInstanceOf(JdbcWriteRecorder.DataSourceProxy.class));
  }

  @Test
  void refusesNumberBeyondRangeOfByte() {
    record Stock(byte count) {}
    writer.commitValue("lowest", "{\"count\":-128}", Codec.UTF_8);
    writer.commitValue("row", "{\"count\":200}", Codec.UTF_8);
    writer.commitValue("array", "[128]", Codec.UTF_8);
    webRunner.run(
        context -> {
          FenceCacheTemplate cache = context.getBean(FenceCacheTemplate.class);

          assertThat(cache.get("lowest", Stock.class)).contains(new Stock(Byte.MIN_VALUE));
          Map.of("row", Stock.class, "array", byte[].class)
              .forEach(
                  (key, type) ->
                      assertThatThrownBy(() -> cache.get(key, type))
                          .isInstanceOf(TypeMismatchDataAccessException.class));
        });
  }

  @Test
  void decodesColumnsWithDigitsOrCapitals() {
    record Address(String addressLine1, String postCode, @JsonProperty("town") String city) {}
    writer.commitValue(
        "address",
        "{\"address_line_1\":\"a\",\"postCode\":\"b\",\"city\":\"d\",\"town\":\"c\"}",
        Codec.UTF_8);
    webRunner.run(
        context -> {
          FenceCacheTemplate cache = context.getBean(FenceCacheTemplate.class);

          assertThat(cache.get("address", Address.class)).contains(new Address("a", "b", "c"));
          assertThat(cache.get("address", AddressBean.class).orElseThrow())
              .extracting("addressLine1", "postCode", "city")
              .containsExactly("a", "b", null);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[{'line1':'a','line_1':'x','line_2':'b','post_code':'c','postCode':'x'}]",
        "[{'postCode':'x','line_2':'b','line_1':'x','other':{'line2':1},'line1':'a','post_code':'c'}]"
      })
  void prefersSnakeCaseColumnToItsAlias(String json) {
    record Address(String line1, String line2, String postCode) {}
    writer.commitValue("addresses", json.replace('\'', '"'), Codec.UTF_8);
    webRunner.run(
        context ->
            assertThat(
                    context.getBean(FenceCacheTemplate.class).getList("addresses", Address.class))
                .containsExactly(new Address("a", "b", "c")));
  }

  static final class AddressBean {
    public String addressLine1;
    String postCode;

    @JsonProperty("village")
    String city;

    public void setPostCode(String postCode) {
      this.postCode = postCode;
    }

    public void setCity(@Nullable String city) {
      this.city = city;
    }
  }

  @Test
  void keepsUnreceivedHistoryErrorInCookie() {
    String token = ClientEngine.formatToken(new LogPosition(12345, 1));
    webRunner.run(
        context -> {
          var browser = new Browser(context);
          browser.cookies.put("fencecache_session", new Cookie("fencecache_session", "." + token));

          assertThat(browser.sendRequest("/prefetch").getStatus()).isEqualTo(200);

          assertThat(browser.sendRequest("/count").getStatus()).isEqualTo(503);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"/count", "/count-from-client", "/count-from-future"})
  void refusesEachUserOfLostHistoryOnce(String path) {
    String token = ClientEngine.formatToken(new LogPosition(12345, 1));
    writer.commitValue("count", "1", Codec.UTF_8);
    webRunner.run(
        context -> {
          for (int userIndex = 0; userIndex < 2; userIndex++) {
            var browser = new Browser(context);
            browser.cookies.put(
                "fencecache_session", new Cookie("fencecache_session", "." + token));

            MockHttpServletResponse refusal = browser.sendRequest(path);

            assertThat(refusal.getStatus()).isEqualTo(503);
            assertThat(refusal.getHeader("Retry-After")).isEqualTo("1");
            assertThat(browser.readNumber(path)).isEqualTo(1);
          }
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
          assertThat(browser.sendRequest("/count-in-task").getStatus()).isEqualTo(503);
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
      database.runSql("CREATE TABLE product (updated_at date, id serial PRIMARY KEY)");
      database.runSql(
          "CREATE FUNCTION remove_all() RETURNS void LANGUAGE sql AS 'DELETE FROM product'");
      var dataSource = new WrappingDataSource();
      dataSource.setUrl(database.getUrl());
      webRunner
          .withBean(PGSimpleDataSource.class, () -> dataSource)
          .withBean(JdbcController.class)
          .run(
              context -> {
                for (String path :
                    List.of(
                        "/update",
                        "/insert-returning",
                        "/commit-batch",
                        "/copy",
                        "/unwrap",
                        "/update-row",
                        "/function")) {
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
      return runQuery("SELECT updated_at FROM product")
          || runQuery("SELECT count(*) FROM product WHERE (id IN (1, 2))");
    }

    @GetMapping("/function")
    boolean callFunction() throws SQLException {
      return runQuery("SELECT remove_all()");
    }

    @GetMapping("/unwrap")
    int deleteThroughUnwrappedDataSource() throws SQLException {
      try (Connection connection = dataSource.unwrap(PGSimpleDataSource.class).getConnection()) {
        return connection.createStatement().executeUpdate("DELETE FROM product WHERE id = 0");
      }
    }

    @GetMapping("/copy")
    long copyRow() throws SQLException, IOException {
      try (Connection connection = dataSource.getConnection()) {
        return connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY product (id) FROM STDIN", new StringReader("7\n"));
      }
    }

    @GetMapping("/update-row")
    void updateRow() throws SQLException {
      try (Connection connection = dataSource.getConnection();
          ResultSet rows =
              connection
                  .createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
                  .executeQuery("SELECT * FROM product")) {
        rows.next();
        rows.updateNull("updated_at");
        rows.updateRow();
      }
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

  /** Unwraps to a data source that is no bean, as a pool does. */
  static class WrappingDataSource extends PGSimpleDataSource {
    @Override
    public <T> T unwrap(Class<T> type) {
      var target = new PGSimpleDataSource();
      target.setUrl(getUrl());
      target.setUser(getUser());
      target.setPassword(getPassword());
      return type.cast(target);
    }
  }

  /** Recognizes its connection by identity, as Spring's and Hikari's data sources do. */
  static class SingleConnectionPool extends PGSimpleDataSource {
    private final Object connection =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> null);

    @Override
    public Connection getConnection() {
      return (Connection) connection;
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean ownsConnection(Connection candidate) {
      return candidate == connection;
    }
  }

  static final class Street {
    public String line1;
  }

  static final class Customer {
    @JsonUnwrapped public Street street;
  }

  static final class Point {
    private int xCoord;

    public void setXCoord(int xCoord) {
      this.xCoord = xCoord;
    }
  }

  abstract static class PooledConnection implements Connection {}

  /** Declares a class as the type of its connections, as Druid does. */
  static class CovariantPool extends PGSimpleDataSource {
    @Override
    public PooledConnection getConnection() {
      var factory = new ProxyFactory();
      factory.setTargetClass(PooledConnection.class);
      factory.addAdvice((MethodInterceptor) invocation -> null);
      return (PooledConnection) factory.getProxy();
    }
  }

  static class ScopedPoolConfiguration {
    @Bean
    @RequestScope
    CovariantPool createPool() {
      return new CovariantPool();
    }
  }

  @RestController
  record PoolController(CovariantPool pool, DataSource dataSource) {
    @GetMapping("/connection")
    void openConnection() throws SQLException {
      dataSource.getConnection().close();
    }

    @GetMapping("/pooled-connection")
    void openPooledConnection() throws SQLException {
      pool.getConnection().close();
    }
  }

  @EnableAsync
  @RestController
  static class AsyncController {
    private final CounterController counter;

    AsyncController(CounterController counter) {
      this.counter = counter;
    }

    @Async
    @GetMapping("/async")
    CompletableFuture<String> commitEdit() {
      return CompletableFuture.completedFuture(counter.commitEdit());
    }
  }

  @RestController
  record CounterController(
      FenceCacheTemplate cache,
      FenceCacheClient client,
      CountingTransactionManager manager,
      Executor executor) {
    @GetMapping("/count-from-client")
    byte[] readCountFromClient() {
      return client.get("count").getValue();
    }

    @GetMapping("/count-in-task")
    int readCountInTask() {
      return CompletableFuture.supplyAsync(this::readCount, executor).join();
    }

    @GetMapping("/other")
    int readOtherRow() {
      return cache.get("other", Integer.class, ReadOptions.primary()).orElseThrow();
    }

    @GetMapping("/prefetch")
    void prefetchCount() {
      cache.execute(session -> session.getAll(List.of("count")));
    }

    @GetMapping("/prefetch-asynchronously")
    CompletableFuture<Boolean> prefetchCountAsynchronously() {
      return cache
          .execute(session -> session.getAsync("count"))
          .handle((row, error) -> row != null);
    }

    @GetMapping("/export")
    void exportRows(HttpServletResponse response) throws IOException {
      cache.markRequestWriting();
      response.setHeader("Cache-Control", "public");
      response.flushBuffer();
    }

    @GetMapping("/commit-with-client")
    void commitWithClient(String count) {
      client.commitValue("count", count, Codec.UTF_8);
    }

    @GetMapping("/count-from-future")
    CompletableFuture<byte[]> readCountFromFuture() {
      return client.getAsync("count").thenApply(ReadResult::getValue);
    }

    @GetMapping("/download")
    ResponseEntity<StreamingResponseBody> downloadFile() {
      return ResponseEntity.ok().body(body -> body.write(1));
    }

    @GetMapping("/events")
    SseEmitter sendEvents() {
      var emitter = new SseEmitter();
      emitter.complete();
      return emitter;
    }

    @GetMapping("/redirect")
    void sendRedirect(HttpServletResponse response) throws IOException {
      response.sendRedirect("/count");
    }

    @GetMapping("/token")
    String exportToken() {
      return cache.execute(Session::exportToken);
    }

    @GetMapping("/commit-in-session")
    void commitInSession(String count) {
      cache.execute(session -> session.commitValue("count", count, Codec.UTF_8));
    }

    @GetMapping("/read-new-count")
    int readNewCount() {
      manager.incrementCount();
      return cache.get("count", Integer.class, ReadOptions.primary()).orElseThrow();
    }

    @PostMapping("/edit-read-edit")
    int readBetweenUndetectedEdits() {
      readCount();
      manager.incrementCount();
      int count = readCount();
      manager.incrementCount();
      return count;
    }

    @PostMapping("/login")
    void setLoginCookie(HttpServletResponse response) {
      response.addCookie(new Cookie("login", "1"));
      response.setHeader("Set-Cookie", response.getHeader("Set-Cookie") + "; SameSite=Strict");
    }

    @PostMapping("/send-headers")
    void sendHeaders(HttpServletResponse response) throws IOException {
      response.flushBuffer();
    }

    @GetMapping("/edit-with-writer")
    void commitEditAndPrintCookies(HttpServletResponse response) throws IOException {
      try (PrintWriter body = response.getWriter()) {
        body.print(commitEdit());
        body.print(response.getHeaders("Set-Cookie"));
      }
    }

    @GetMapping("/edit-with-stream")
    void commitEditAndStreamCookies(HttpServletResponse response) throws IOException {
      try (ServletOutputStream body = response.getOutputStream()) {
        body.print(commitEdit());
        body.print(response.getHeaders("Set-Cookie").toString());
      }
    }

    @GetMapping("/edit-and-reset")
    void commitEditAndReset(HttpServletResponse response) throws IOException {
      String result = commitEdit();
      response.getOutputStream().print(result);
      response.reset();
    }

    @GetMapping("/count")
    int readCount() {
      // The first read verifies the token, so that the second can use the near cache.
      cache.get("first", Integer.class);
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
}
