package dev.fencecache.spring;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.launcher.node.InProcessServer;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import javax.sql.DataSource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fallback's timeouts, over a JDBC stub. */
class DatabaseFallbackIT {
  private static final int POOL_TIMEOUT_MILLIS = 60_000;

  @AutoClose private final InProcessServer server = InProcessServer.start();

  @AutoClose
  private final FenceCacheClient client =
      FenceCacheClient.builder().seeds(server.getSeeds()).build();

  private final AtomicLong nowNanos = new AtomicLong();
  private final List<Object> networkTimeouts = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"getConnection", "execute"})
  void failsStalledReadAndKeepsItsPermit(String methodName) {
    var resumption = new CompletableFuture<Boolean>().completeOnTimeout(true, 30, SECONDS);
    DatabaseFallback fallback = createFallback(methodName, resumption::join);
    try {
      assertTimesOut(fallback);
      assertThatExceptionOfType(OverloadedException.class).isThrownBy(() -> readValues(fallback));
    } finally {
      resumption.complete(true);
    }
  }

  @Test
  void refusesAnswerThatAgedBeforeCallerResumed() {
    assertTimesOut(
        createFallback("close", () -> nowNanos.addAndGet(Duration.ofSeconds(5).toNanos())));
  }

  @Test
  void limitsNetworkTimeoutOnlyDuringRead() {
    DatabaseFallback fallback = createFallback("close", () -> {});

    readValues(fallback);
    readValues(fallback);

    assertThat(networkTimeouts)
        .containsExactly(4000, POOL_TIMEOUT_MILLIS, 4000, POOL_TIMEOUT_MILLIS);
  }

  private void assertTimesOut(DatabaseFallback fallback) {
    assertThatExceptionOfType(UnavailableException.class)
        .isThrownBy(() -> readValues(fallback))
        .withMessageContaining("timeout_seconds=3");
  }

  private void readValues(DatabaseFallback fallback) {
    fallback.readValues(
        List.of(),
        new UserSession(() -> client, null, /* hasUnobservedCommits= */ false),
        () -> {
          throw new UnavailableException("the cache is down");
        });
  }

  /** Its data source runs {@code action} in each JDBC method named {@code methodName}. */
  private DatabaseFallback createFallback(String methodName, Runnable action) {
    var dataSource = (DataSource) createStub(DataSource.class, methodName, action);
    return new DatabaseFallback(client, dataSource, /* maxReadCount= */ 1, nowNanos::get);
  }

  private Object createStub(Class<?> type, String methodName, Runnable action) {
    return Proxy.newProxyInstance(
        getClass().getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          if (method.getName().equals(methodName)) {
            action.run();
          } else if (method.getName().equals("setNetworkTimeout")) {
            networkTimeouts.add(arguments[1]);
          } else if (method.getName().equals("getNetworkTimeout")) {
            return POOL_TIMEOUT_MILLIS;
          }
          Class<?> resultType = method.getReturnType();
          return resultType.isInterface() ? createStub(resultType, methodName, action) : false;
        });
  }
}
