package dev.fencecache.workload.peer;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.workload.peer.CacheProtocol.Lookup;
import dev.fencecache.workload.system.ClientEnvironment;
import dev.fencecache.workload.system.ServerAddress;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisChannelHandler;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisConnectionStateListener;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SetArgs;
import io.lettuce.core.SslOptions;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.TrackingArgs;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.metrics.CommandLatencyRecorder;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.DefaultEventLoopGroupProvider;
import io.lettuce.core.resource.Delay;
import io.netty.resolver.DefaultAddressResolverGroup;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Valkey through asynchronous Lettuce, tuned for a small process: one I/O thread, one connection
 * per server, consolidated flushes and no latency metrics. With a memory budget, it keeps entries
 * in a Caffeine cache that server-side tracking invalidates. Thread-safe.
 */
final class LettuceServers implements CacheServers {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMillis(250);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(200);
  private static final Duration TIME_TO_LIVE = Duration.ofHours(1);

  /** Caffeine's node, the future, the key object and two array headers. */
  private static final int LOCAL_ENTRY_OVERHEAD_BYTES = 160;

  private record LocalKey(int serverIndex, Key key) {}

  private final List<RedisAsyncCommands<byte[], byte[]>> connections = new ArrayList<>();
  private final @Nullable AsyncCache<LocalKey, byte[]> localCache;

  LettuceServers(ClientEnvironment environment, List<Member> servers) {
    Deployment deployment = environment.deployment();
    long localBytes = environment.memory().clientBytes();
    localCache =
        localBytes == 0
            ? null
            : Caffeine.newBuilder()
                .maximumWeight(localBytes)
                .<LocalKey, byte[]>weigher(
                    (key, entry) ->
                        LOCAL_ENTRY_OVERHEAD_BYTES + key.key().getBytes().length + entry.length)
                .executor(Runnable::run)
                .buildAsync();
    RedisClient client = createClient(deployment);
    for (Member server : servers) {
      StatefulRedisConnection<byte[], byte[]> connection =
          client.connect(
              ByteArrayCodec.INSTANCE,
              RedisURI.builder()
                  .withHost(server.host())
                  .withPort(server.port())
                  .withSsl(deployment.config().tls())
                  .withPassword(readPassword(deployment).toCharArray())
                  .build());
      if (localCache != null) {
        trackKeys(connection, connections.size(), localCache.asMap().keySet());
      }
      connections.add(connection.async());
    }
  }

  /** Returns the command of a Valkey server that has the cluster's TLS setting and a password. */
  static ProcessBuilder createServerCommand(
      Deployment deployment, ServerAddress server, long memoryBytes) {
    Secrets secrets = deployment.secrets();
    // As an argument, the password would be visible to other users.
    String configName = server.id() + ".valkey.conf";
    secrets.writeSecret(configName, "requirepass " + readPassword(deployment));
    var command = new ArrayList<>(PeerProgram.VALKEY.createCommand(server.port(), memoryBytes, 1));
    command.add(1, secrets.directory().resolve(configName).toString());
    command.addAll(List.of("--bind", server.host()));
    if (deployment.config().tls()) {
      Map.of(
              "--port",
              0,
              "--tls-port",
              server.port(),
              "--tls-auth-clients",
              "no",
              "--tls-cert-file",
              secrets.getCertificateFile(server.certificateId()),
              "--tls-key-file",
              secrets.getKeyFile(server.certificateId()))
          .forEach((option, value) -> command.addAll(List.of(option, value.toString())));
    }
    return new ProcessBuilder(command);
  }

  @Override
  public Executor getExecutor() {
    return Runnable::run;
  }

  @Override
  public CompletableFuture<Lookup> lookUpKey(int serverIndex, Key key) {
    RedisAsyncCommands<byte[], byte[]> connection = connections.get(serverIndex);
    CompletableFuture<byte[]> future =
        localCache == null
            ? fetchEntry(connection, key)
            : localCache.get(new LocalKey(serverIndex, key), (_, _) -> fetchEntry(connection, key));
    boolean local = future.isDone();
    return future.thenApply(
        entry ->
            entry != null
                ? new Lookup.Hit(entry, local)
                : new Lookup.Miss(false, loaded -> storeEntry(connection, key, loaded)));
  }

  @Override
  public CompletableFuture<?> deleteKey(int serverIndex, Key key) {
    // The server's invalidation can follow its reply, and the writer reads as soon as it has that.
    return connections
        .get(serverIndex)
        .del(key.getBytes())
        .toCompletableFuture()
        .handle(
            (_, _) ->
                localCache != null
                    && localCache.asMap().keySet().remove(new LocalKey(serverIndex, key)));
  }

  /** Yields null if the server lacks the key, is down or is too slow. */
  private static CompletableFuture<byte[]> fetchEntry(
      RedisAsyncCommands<byte[], byte[]> connection, Key key) {
    return connection.get(key.getBytes()).toCompletableFuture().exceptionally(_ -> null);
  }

  private static void storeEntry(
      RedisAsyncCommands<byte[], byte[]> connection, Key key, byte @Nullable [] entry) {
    if (entry != null) {
      // Without NX, each further fill of the key would invalidate it in every local cache again.
      var _ = connection.set(key.getBytes(), entry, SetArgs.Builder.px(TIME_TO_LIVE).nx());
    }
  }

  private static String readPassword(Deployment deployment) {
    return deployment.secrets().readCredential(Permission.COMMIT);
  }

  private static RedisClient createClient(Deployment deployment) {
    RedisClient client =
        RedisClient.create(
            ClientResources.builder()
                .eventLoopGroupProvider(new DefaultEventLoopGroupProvider(1))
                .addressResolverGroup(DefaultAddressResolverGroup.INSTANCE)
                .commandLatencyRecorder(CommandLatencyRecorder.disabled())
                .reconnectDelay(Delay.constant(RECONNECT_DELAY))
                .nettyCustomizer(new FlushConsolidation())
                .build());
    ClientOptions.Builder options =
        ClientOptions.builder()
            .disconnectedBehavior(ClientOptions.DisconnectedBehavior.REJECT_COMMANDS)
            .timeoutOptions(TimeoutOptions.enabled(COMMAND_TIMEOUT));
    if (deployment.config().tls()) {
      options.sslOptions(
          SslOptions.builder()
              .openSslProvider()
              .protocols("TLSv1.3")
              .trustManager(deployment.secrets().getAuthorityCertificateFile().toFile())
              .build());
    }
    client.setOptions(options.build());
    return client;
  }

  private static void trackKeys(
      StatefulRedisConnection<byte[], byte[]> connection,
      int serverIndex,
      Set<LocalKey> localKeys) {
    // A client needs no message about its own fills and deletes.
    TrackingArgs tracking = TrackingArgs.Builder.enabled().noloop();
    connection.addListener(
        message -> {
          if (message.getType().equals("invalidate")
              && message
                      .getContent(bytes -> Key.wrap(ByteArrayCodec.INSTANCE.decodeKey(bytes)))
                      .get(1)
                  instanceof List<?> keys) {
            keys.forEach(key -> localKeys.remove(new LocalKey(serverIndex, (Key) key)));
          }
        });
    connection.addListener(
        new RedisConnectionStateListener() {
          @Override
          public void onRedisConnected(RedisChannelHandler<?, ?> handler, SocketAddress address) {
            var _ = connection.async().clientTracking(tracking);
          }

          @Override
          public void onRedisDisconnected(RedisChannelHandler<?, ?> handler) {
            localKeys.removeIf(key -> key.serverIndex() == serverIndex);
          }
        });
    connection.sync().clientTracking(tracking);
  }
}
