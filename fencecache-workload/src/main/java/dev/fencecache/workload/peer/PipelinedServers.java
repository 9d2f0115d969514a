package dev.fencecache.workload.peer;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Key;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TlsContexts;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One {@link PipelinedConnection} per cache server. Confined to the event loop. */
final class PipelinedServers implements CacheServers {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private final NettyRuntime runtime;
  private final CacheProtocol protocol;
  private final List<PipelinedConnection> connections;

  PipelinedServers(
      NettyRuntime runtime,
      List<Member> servers,
      CacheProtocol protocol,
      @Nullable TlsContexts tls) {
    this.runtime = runtime;
    this.protocol = protocol;
    this.connections =
        runtime.call(
            () ->
                servers.stream()
                    .map(
                        server ->
                            new PipelinedConnection(
                                runtime,
                                new InetSocketAddress(server.host(), server.port()),
                                protocol::parsePayloadLength,
                                tls))
                    .toList());
    runtime.execute(
        () ->
            runtime.scheduleRepeating(
                CHECK_INTERVAL.toNanos(),
                () -> connections.forEach(PipelinedConnection::checkConnection)));
  }

  @Override
  public Executor getExecutor() {
    return runtime::execute;
  }

  @Override
  public CompletableFuture<CacheProtocol.Lookup> lookUpKey(int serverIndex, Key key) {
    return protocol.lookUpKey(connections.get(serverIndex), key);
  }

  @Override
  public CompletableFuture<?> deleteKey(int serverIndex, Key key) {
    return protocol.deleteKey(connections.get(serverIndex), key);
  }
}
