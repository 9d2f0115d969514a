package dev.fencecache.launcher.node;

import dev.fencecache.core.signing.Signer;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.server.admin.KeyStatistics;
import dev.fencecache.server.admin.Route;
import dev.fencecache.server.cache.CacheNode;
import dev.fencecache.server.cache.CacheSettings;
import dev.fencecache.transport.NettyRuntime;
import java.util.List;

/** Runs a cache node. */
final class CacheServer implements RoleServer {
  private final NettyRuntime runtime;
  private final CacheNode cacheNode;

  CacheServer(NodeEnvironment environment) {
    runtime = environment.runtime();
    ClusterConfig config = environment.getConfig();
    Signer signer = environment.createSigner();
    cacheNode =
        runtime.call(
            () ->
                new CacheNode(
                    runtime,
                    config.toView(),
                    signer,
                    CacheSettings.of(config.cacheMemory().byteCount())));
    runtime.execute(cacheNode::start);
    environment.startListener(cacheNode);
  }

  @Override
  public boolean isReady() {
    return cacheNode.isReady();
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
