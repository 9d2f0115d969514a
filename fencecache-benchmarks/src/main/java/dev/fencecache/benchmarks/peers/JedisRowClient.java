package dev.fencecache.benchmarks.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.launcher.config.MemberConfig;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;

/** Blocking Jedis with a pool of connections. */
final class JedisRowClient implements RowClient<byte[]> {
  static final int THREAD_COUNT = 16;

  private final Queue<Jedis> pool = new ConcurrentLinkedQueue<>();

  JedisRowClient(int port, int threadCount) {
    for (int index = 0; index < threadCount; index++) {
      pool.add(
          new Jedis(
              MemberConfig.LOOPBACK_HOST,
              port,
              DefaultJedisClientConfig.builder()
                  .serverDefaultProtocol()
                  .timeoutMillis((int) BenchmarkCluster.TIMEOUT.toMillis())
                  .build()));
    }
  }

  @Override
  public CompletableFuture<byte[]> readRow(String key) {
    return runCommand(jedis -> jedis.get(key.getBytes(US_ASCII)));
  }

  @Override
  public @Nullable ByteBuffer getValue(byte @Nullable [] result) {
    return result == null ? null : ByteBuffer.wrap(result);
  }

  @Override
  public CompletableFuture<?> writeRow(String key, byte[] value) {
    return runCommand(jedis -> jedis.set(key.getBytes(US_ASCII), value));
  }

  private <T> CompletableFuture<T> runCommand(Function<Jedis, T> command) {
    Jedis jedis = pool.remove();
    T result = command.apply(jedis);
    pool.add(jedis);
    return CompletableFuture.completedFuture(result);
  }
}
