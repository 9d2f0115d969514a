package dev.fencecache.client.internal;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.NodeContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives fencecache's own servers and tools the parts of a client that applications cannot use. The
 * client's module does not export this package.
 */
public final class ClientInternals {
  /** The package-private members of {@link FenceCacheClient} and its builder. */
  public interface Accessor {
    ClientEngine getEngine(FenceCacheClient client);

    Metrics getMetrics(FenceCacheClient client);

    void setTracer(FenceCacheClient client, CallTracer tracer);

    List<Member> getSeeds(FenceCacheClient.Builder builder);

    FenceCacheClient.Builder setSeeds(FenceCacheClient.Builder builder, Membership membership);

    FenceCacheClient.Builder setRuntime(FenceCacheClient.Builder builder, NodeContext runtime);
  }

  private static volatile @Nullable Accessor accessor;

  private ClientInternals() {}

  /** Called by the static initializer of {@link FenceCacheClient}, which precedes any instance. */
  public static void setAccessor(Accessor newAccessor) {
    accessor = newAccessor;
  }

  /** Returns a builder whose seeds are the members of {@code membership}. */
  public static FenceCacheClient.Builder createBuilder(Membership membership) {
    FenceCacheClient.Builder builder = FenceCacheClient.builder();
    return getAccessor().setSeeds(builder, membership);
  }

  public static List<Member> getSeeds(FenceCacheClient.Builder builder) {
    return getAccessor().getSeeds(builder);
  }

  /**
   * Runs the client on an existing event loop, which supplies the client id, transport settings,
   * clock and metrics. The caller closes it, after the client.
   */
  public static FenceCacheClient.Builder setRuntime(
      FenceCacheClient.Builder builder, NodeContext runtime) {
    return getAccessor().setRuntime(builder, runtime);
  }

  /** Returns the engine. Unlike the client, it shares its arrays with its callers. */
  public static ClientEngine getEngine(FenceCacheClient client) {
    return getAccessor().getEngine(client);
  }

  /** Returns every counter and gauge. */
  public static Metrics getMetrics(FenceCacheClient client) {
    return getAccessor().getMetrics(client);
  }

  public static void setTracer(FenceCacheClient client, CallTracer tracer) {
    getAccessor().setTracer(client, tracer);
  }

  private static Accessor getAccessor() {
    return Objects.requireNonNull(accessor);
  }
}
