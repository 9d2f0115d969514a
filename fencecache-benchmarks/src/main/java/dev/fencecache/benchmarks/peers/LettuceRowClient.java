package dev.fencecache.benchmarks.peers;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.fencecache.workload.peer.FlushConsolidation;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.TrackingArgs;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.codec.RedisCodec;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.resource.ClientResources;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Asynchronous Lettuce, optionally with a Caffeine cache that server-side tracking invalidates. */
final class LettuceRowClient implements RowClient<byte[]> {

  private final StatefulRedisConnection<String, byte[]> reader;
  private final StatefulRedisConnection<String, byte[]> writer;
  private final @Nullable AsyncCache<String, byte[]> localCache;
  private final LongAdder localHitCount = new LongAdder();

  /**
   * With {@code batching}, commands issued together share a system call; by default each has its
   * own.
   */
  LettuceRowClient(RedisURI address, long localEntryCount, boolean batching) {

    ClientResources.Builder resources = ClientResources.builder();
    if (batching) {
      resources.nettyCustomizer(new FlushConsolidation());
    }
    RedisClient client = RedisClient.create(resources.build(), address);
    if (address.getSocket() != null) {
      // Netty warns of TCP's keep-alive options on a Unix domain socket.
      client.setOptions(
          client
              .getOptions()
              .mutate()
              .socketOptions(SocketOptions.builder().keepAlive(false).build())
              .build());
    }
    RedisCodec<String, byte[]> codec = RedisCodec.of(StringCodec.ASCII, ByteArrayCodec.INSTANCE);
    reader = client.connect(codec);
    writer = client.connect(codec);
    localCache = localEntryCount == 0 ? null : createTrackedCache(reader, localEntryCount);
  }

  @Override
  public CompletableFuture<byte[]> readRow(String key) {
    CompletableFuture<byte[]> future = localCache == null ? null : localCache.getIfPresent(key);
    if (future != null) {
      localHitCount.increment();
    } else if (localCache != null) {
      future = localCache.get(key, (_, _) -> reader.async().get(key).toCompletableFuture());
    } else {
      future = reader.async().get(key).toCompletableFuture();
    }
    return future;
  }

  @Override
  public @Nullable ByteBuffer getValue(byte @Nullable [] result) {
    return result == null ? null : ByteBuffer.wrap(result);
  }

  @Override
  public CompletableFuture<?> writeRow(String key, byte[] value) {
    return writer.async().set(key, value).toCompletableFuture();
  }

  @Override
  public long getLocalHitCount() {
    return localHitCount.sum();
  }

  @Override
  public long getLocalEntryCount() {
    return localCache == null ? 0 : localCache.asMap().size();
  }

  private static AsyncCache<String, byte[]> createTrackedCache(
      StatefulRedisConnection<String, byte[]> connection, long entryCount) {
    AsyncCache<String, byte[]> cache =
        Caffeine.newBuilder().maximumSize(entryCount).executor(Runnable::run).buildAsync();
    connection.addListener(
        message -> {
          if (message.getType().equals("invalidate")
              && message.getContent(StringCodec.ASCII::decodeKey).get(1) instanceof List<?> keys) {
            keys.forEach(cache.asMap()::remove);
          }
        });
    connection.sync().clientTracking(TrackingArgs.Builder.enabled());
    return cache;
  }
}
