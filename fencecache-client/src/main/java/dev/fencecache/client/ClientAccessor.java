package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.internal.CallTracer;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.NodeContext;
import java.util.List;

/** Passes package-private members to {@link ClientInternals}. */
final class ClientAccessor implements ClientInternals.Accessor {
  @Override
  public ClientEngine getEngine(FenceCacheClient client) {
    return client.getEngine();
  }

  @Override
  public Metrics getMetrics(FenceCacheClient client) {
    return client.getMetrics();
  }

  @Override
  public void setTracer(FenceCacheClient client, CallTracer tracer) {
    client.guard.tracer = tracer;
  }

  @Override
  public List<Member> getSeeds(FenceCacheClient.Builder builder) {
    return builder.getSeeds();
  }

  @Override
  public FenceCacheClient.Builder setSeeds(
      FenceCacheClient.Builder builder, Membership membership) {
    return builder.seeds(membership);
  }

  @Override
  public FenceCacheClient.Builder setRuntime(
      FenceCacheClient.Builder builder, NodeContext runtime) {
    return builder.runtime(runtime);
  }
}
