package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.encodeCommands;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the heap that connections keep reachable with the bytes that the gateway counts. */
class RetainedMemoryTest {
  private static final String LARGE_READ =
      encodeCommands("MGET" + (" " + "k".repeat(1000)).repeat(250));
  private static final String LARGE_BLOCK = "MULTI\r\n" + LARGE_READ.repeat(2);

  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final List<Object> retainedObjects = new ArrayList<>();

  /** A pending call, a timer or a task can keep a closed connection reachable. */
  @Test
  void releasesOpenBlockOfClosedConnection() {
    Supplier<Object> action =
        () -> {
          Caller caller = sendResp(LARGE_BLOCK);
          Object connection = caller.channel().pipeline().last();
          closeCaller(caller);
          return connection;
        };

    assertThat(measureUncountedBytes(50, action)).isLessThan(100_000);
  }

  @Test
  void releasesKeysOfClosedConnectionWhileReadIsPending() {
    Supplier<Caller> action =
        () -> {
          client.paused = false;
          Caller caller = sendResp("DB.SYNC\r\n" + LARGE_BLOCK);
          client.paused = true;
          caller.exchange("EXEC\r\n");
          return closeCaller(caller);
        };

    assertThat(measureUncountedBytes(50, action)).isLessThan(100_000);
  }

  /** A hedged read's other call keeps the callback reachable for seconds. */
  @Test
  void releasesKeysOfAnsweredRead() {
    Supplier<Object> action =
        () -> {
          sendResp(LARGE_BLOCK + "EXEC\r\n");
          return client.lastReadCallback;
        };

    assertThat(measureUncountedBytes(50, action)).isLessThan(100_000);
  }

  @Test
  void countsRepliesThatWaitBehindPendingRead() {
    client.paused = true;

    assertThat(measureUncountedBytes(400, () -> sendResp("GET a\r\n" + "HELLO 2\r\n".repeat(255))))
        .isLessThan(25_000);
  }

  @Test
  void releasesHeadersOfPendingHttpRead() {
    client.paused = true;
    String headers = ("Name: " + "v".repeat(70) + "\r\n").repeat(99);

    assertThat(measureUncountedBytes(1000, () -> sendHttpGet(headers + "\r\n"))).isLessThan(15_000);
  }

  @Test
  void releasesInputQueueOfIdleHttpConnection() {
    String body = "1\r\nv\r\n".repeat(10_000) + "0\r\n\r\n";

    assertThat(
            measureUncountedBytes(
                200, () -> sendHttpGet("Transfer-Encoding: chunked\r\n\r\n" + body)))
        .isLessThan(25_000);
  }

  private Caller sendResp(String text) {
    Caller caller = gateway.openResp(RedisWriteMode.REJECT);
    caller.exchange(text);
    assertThat(caller.isOpen()).isTrue();
    return caller;
  }

  private Caller sendHttpGet(String remainder) {
    Caller caller = gateway.openHttp();
    caller.exchange("GET /v1/keys/a HTTP/1.1\r\nHost: localhost\r\n" + remainder);
    assertThat(caller.isOpen()).isTrue();
    return caller;
  }

  private static Caller closeCaller(Caller caller) {
    caller.channel().finishAndReleaseAll();
    return caller;
  }

  /** Returns the heap growth beyond {@code gateway_buffered_bytes} per result of {@code action}. */
  private double measureUncountedBytes(int repeatCount, Supplier<?> action) {
    // The first run loads classes and fills the allocator's pools.
    retainedObjects.add(action.get());
    double initialBytes = measureLiveBytes() - gateway.getBufferedBytes();
    Stream.generate(action).limit(repeatCount).forEach(retainedObjects::add);
    double finalBytes = measureLiveBytes() - gateway.getBufferedBytes();
    return (finalBytes - initialBytes) / repeatCount;
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
