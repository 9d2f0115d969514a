package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Argument checks and threading, on a real event loop whose only seed never replies. */
class FenceCacheClientTest {
  private ServerSocket silentSeed;
  private FenceCacheClient.Builder builder;

  @BeforeEach
  void openSilentSeed() throws IOException {
    silentSeed = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    builder =
        FenceCacheClient.builder()
            .seeds("localhost:" + silentSeed.getLocalPort())
            .connectTimeout(Duration.ZERO)
            .timeout(Duration.ofMillis(50));
  }

  @AfterEach
  void closeSilentSeed() throws IOException {
    silentSeed.close();
  }

  @Test
  void namesSeedsWhenClusterDoesNotAnswer() {
    assertThatThrownBy(builder.connectTimeout(Duration.ofMillis(100))::build)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("localhost:" + silentSeed.getLocalPort());
  }

  @Test
  void returnsClientWhoseWarmUpGetsNoReply() {
    builder.timeout(Duration.ofHours(1)).warmUpTimeout(Duration.ofMillis(100));
    try (FenceCacheClient client = builder.build()) {
      assertThat(client.getStatistics().failedReadCount()).isZero();
    }
  }

  @Test
  void continuesWarmUpAfterFirstProbeTimesOut() {
    Duration warmUpTimeout = Duration.ofSeconds(1);
    builder.timeout(Duration.ofMillis(50)).warmUpTimeout(warmUpTimeout);
    long startNanos = System.nanoTime();

    try (FenceCacheClient client = builder.build()) {
      assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(warmUpTimeout.toNanos());
      assertThat(client.getStatistics().failedReadCount()).isZero();
    }
  }

  @Test
  void refusesToSendCredentialUnencryptedBeyondLoopbackByDefault() {
    builder.credential("secret").build().close();

    // This address reaches the silent seed, but is not a loopback address.
    builder.seeds("0.0.0.0:" + silentSeed.getLocalPort());
    assertThatThrownBy(builder::build)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("unencrypted to seed=0.0.0.0")
        .hasMessageNotContaining("secret");

    builder.transport(TransportSettings.createDefault()).credential("secret").build().close();
  }

  @Test
  void sendsNoUnencryptedCredentialToALaterMemberBeyondLoopback() {
    var closeReason = new CompletableFuture<String>();
    var member = new Member("primary-1", Role.PRIMARY_GROUP, "0.0.0.0", silentSeed.getLocalPort());
    var handler =
        new ConnectionHandler() {
          @Override
          public void onMessage(Connection connection, Message message) {}

          @Override
          public void onClose(Connection connection) {
            closeReason.complete(connection.getCloseReason());
          }
        };

    try (FenceCacheClient client = builder.credential("secret").build()) {
      client.context.execute(() -> client.context.connect(member, handler));

      assertThat(closeReason.join()).contains("unencrypted to member=0.0.0.0");
      // The error of a build() that times out includes this detail.
      assertThat(((NettyRuntime) client.context).getLastHandshakeError().detail())
          .contains("unencrypted to member=0.0.0.0");
    }
  }

  @Test
  void throwsFromBlockingCallWithCallersStack() {
    try (FenceCacheClient client = builder.build()) {
      assertThatThrownBy(() -> client.get("a"))
          .isInstanceOf(FreshnessUnprovenException.class)
          .hasStackTraceContaining("throwsFromBlockingCallWithCallersStack");
    }
  }

  @Test
  void refusesToBlockTheEventLoop() {
    try (var runtime = new NettyRuntime("client-1", TransportSettings.createDefault());
        FenceCacheClient client = builder.runtime(runtime).build()) {
      assertThatThrownBy(() -> runtime.call(() -> client.get("a")))
          .hasMessageContaining("would deadlock");
      assertThatThrownBy(
              () -> runtime.call(() -> client.getAsync("a").thenApply(ReadResult::getAge).join()))
          .hasMessageContaining("would deadlock");
    }
  }

  @Test
  void endsEveryCallWhileTheApplicationBlocksTheEventLoopAndDependentActions() {
    var release = new Semaphore(0);
    try (var runtime = new NettyRuntime("client-1", TransportSettings.createDefault());
        FenceCacheClient client = builder.runtime(runtime).build()) {
      runtime.execute(() -> blockThread(release));
      while (!release.hasQueuedThreads()) {
        Thread.onSpinWait();
      }
      try {
        var blocked = client.getAsync("a").whenComplete((result, error) -> blockThread(release));

        assertThatThrownBy(() -> client.get("a"))
            .isInstanceOf(UnavailableException.class)
            .hasMessageContaining("timeout_ms=50")
            .hasStackTraceContaining("blockThread");
        assertThatThrownBy(() -> client.commitDelete("a"))
            .isInstanceOf(CommitOutcomeUnknownException.class);
        assertThatThrownBy(client::observeDatabaseCommits).isInstanceOf(UnavailableException.class);
        assertThatThrownBy(client.getAllAsync(List.of("a"))::join)
            .hasCauseInstanceOf(UnavailableException.class);
        assertThat(blocked).isNotDone();
      } finally {
        release.release(2);
      }
    }
  }

  @Test
  void endsEveryCallAlthoughTheDependentActionOfEachBlocks() {
    int callCount = 20;
    var release = new Semaphore(0);
    try (var runtime = new NettyRuntime("client-1", TransportSettings.createDefault());
        FenceCacheClient client = builder.timeout(Duration.ofSeconds(1)).runtime(runtime).build()) {
      runtime.execute(() -> blockThread(release));
      var failures = new Semaphore(0);
      var actions = new ArrayList<CompletableFuture<?>>();
      try {
        for (int index = 0; index < callCount; index++) {
          actions.add(
              client
                  .getAsync("a")
                  .whenComplete(
                      (result, error) -> {
                        failures.release();
                        blockThread(release);
                      }));
        }

        failures.acquireUninterruptibly(callCount);
        assertThat(actions).noneMatch(CompletableFuture::isDone);
      } finally {
        release.release(callCount + 1);
      }
    }
  }

  @Test
  void continuesWarmUpAfterBlockedEventLoopFailsFirstProbe() throws InterruptedException {
    var release = new Semaphore(0);
    try (var runtime = new NettyRuntime("client-1", TransportSettings.createDefault());
        FenceCacheClient client =
            builder.timeout(Duration.ofMillis(300)).runtime(runtime).build()) {
      runtime.execute(() -> blockThread(release));
      Thread warmUp = new ClientWarmUp(client, Duration.ofHours(1)).start();
      try {
        // The watchdog fails the first probe meanwhile.
        warmUp.join(1000);
        assertThat(warmUp.isAlive()).isTrue();
      } finally {
        warmUp.interrupt();
        release.release();
      }
      warmUp.join();
    }
  }

  @Test
  void completesEveryCallThatRacesWithClose() {
    FenceCacheClient client = builder.timeout(Duration.ofHours(1)).build();
    var closing = CompletableFuture.runAsync(client::close);
    var futures = new ArrayList<CompletableFuture<ReadResult>>();
    do {
      futures.add(client.getAsync("a"));
    } while (!closing.isDone() && futures.size() < 50_000);
    closing.join();

    assertThat(futures).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void namesTheLimitThatAnArgumentExceeds() {
    try (FenceCacheClient client = builder.build()) {
      assertThatThrownBy(() -> client.get("")).hasMessageContaining("key_bytes=0");
      assertThatThrownBy(() -> client.get("k".repeat(1025))).hasMessageContaining("key_bytes=1025");
      assertThatThrownBy(() -> client.get("\uD83D\uDE00\uD83D")).hasMessageContaining("index=2");
      assertThatThrownBy(() -> client.getAll(Collections.nCopies(1001, "a")))
          .hasMessageContaining("read_key_count=1001");
      assertThatThrownBy(() -> client.commitValue("a", new byte[(1 << 20) + 1]))
          .hasMessageContaining("value_bytes=1048577");
      assertThat(client.getAll(List.of())).isEmpty();
    }
    assertThatThrownBy(() -> ReadOptions.maxStaleness(Duration.ofSeconds(6)))
        .hasMessageContaining("maxStaleness=PT6S");
    assertThatThrownBy(() -> builder.seeds("cache-1")).hasMessageContaining("host:port");
    assertThatThrownBy(() -> builder.seeds("cache-1:70000"))
        .hasMessageContaining("seed_port=70000");
    assertThatThrownBy(FenceCacheClient.builder()::build).hasMessageContaining("seeds");
  }

  private static void blockThread(Semaphore release) {
    release.acquireUninterruptibly();
  }
}
