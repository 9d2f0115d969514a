package dev.fencecache.launcher.node;

import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.transport.NettyRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** What a {@link RoleServer} is built from. Its methods are called off the event loop. */
record NodeEnvironment(
    Deployment deployment, MemberConfig member, NettyRuntime runtime, Path dataDirectory) {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  ClusterConfig getConfig() {
    return deployment.config();
  }

  Signer createSigner() {
    return new Signer(deployment.secrets().readSigningSecret());
  }

  /** Serves the cluster protocol on the member's port. */
  void startListener(ConnectionHandler handler) {
    runtime.listen(member.resolveBindAddress(member.port()), handler);
  }

  /**
   * Starts {@code drain} on the event loop, and waits a bounded time for its completion callback.
   */
  void waitUntilDrained(Consumer<Runnable> drain) {
    startDrain(runtime, drain).join();
  }

  /** Yields whether {@code drain} has run its listener within the timeout. */
  static CompletableFuture<Boolean> startDrain(NettyRuntime runtime, Consumer<Runnable> drain) {
    var drained = new CompletableFuture<Boolean>();
    runtime.execute(() -> drain.accept(() -> drained.complete(true)));
    return drained.completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
