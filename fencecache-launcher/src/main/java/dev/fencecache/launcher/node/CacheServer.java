package dev.fencecache.launcher.node;

import dev.fencecache.core.signing.Signer;
import dev.fencecache.launcher.JvmOptions;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.KeyStatistics;
import dev.fencecache.server.admin.Route;
import dev.fencecache.server.cache.CacheNode;
import dev.fencecache.server.cache.CacheSettings;
import dev.fencecache.transport.ServerContext;
import java.util.List;

/** Runs a cache node. */
final class CacheServer implements RoleServer {
  private final ServerContext runtime;
  private final CacheNode cacheNode;

  CacheServer(NodeEnvironment environment) {
    ClusterConfig config = environment.getConfig();
    int loopCount = Integer.getInteger(JvmOptions.CACHE_THREADS_PROPERTY, 1);
    runtime = environment.runtime().createPool(loopCount);
    Signer signer = environment.createSigner();
    cacheNode =
        runtime.call(
            () ->
                new CacheNode(
                    runtime,
                    config.toMembership(),
                    signer,
                    CacheSettings.of(config.cacheMemory().byteCount())
                        .withLoopCount(loopCount)
                        .withRefreshes(config.postgres() != null)));
    runtime.execute(cacheNode::start);
    MemberConfig member = environment.member();
    runtime.listen(member.resolveBindAddress(member.port()), cacheNode);
  }

  @Override
  public boolean isReady() {
    return runtime.call(cacheNode::isReady);
  }

  @Override
  public void stop() {
    // Clients send their pending reads to another node as soon as the connection closes.
  }

  @Override
  public List<Route> createRoutes() {
    return List.of(
        Route.ofGet(
            "/keys",
            Route.Access.MONITORING,
            () -> Route.Response.ofJson(runtime.call(this::collectKeyStatistics))));
  }

  private KeyStatistics collectKeyStatistics() {
    return new KeyStatistics(
        cacheNode.findHottestKeys().stream()
            .map(hot -> new KeyStatistics.HotKey(hot.key().toString(), (double) hot.value()))
            .toList(),
        cacheNode.findLargestKeys().stream()
            .map(
                large ->
                    new KeyStatistics.LargeKey(
                        large.key().toString(), Math.toIntExact(large.value())))
            .toList());
  }
}
