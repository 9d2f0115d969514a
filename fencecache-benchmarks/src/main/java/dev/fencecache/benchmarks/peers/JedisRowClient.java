package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.launcher.config.MemberConfig;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;

/** Blocking Jedis with a pool of connections. */
final class JedisRowClient implements RowClient {
  static final int THREAD_COUNT = 16;

  private final Dataset rows;
  private final Queue<Jedis> pool = new ConcurrentLinkedQueue<>();

  JedisRowClient(int port, Dataset rows) {
    this.rows = rows;
    for (int index = 0; index < THREAD_COUNT; index++) {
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
  public CompletableFuture<?> readRow(int id) {
    return runCommand(
        jedis -> {
          byte[] value = jedis.get(rows.encodeKey(id));
          rows.checkValue(id, value == null ? null : ByteBuffer.wrap(value));
        });
  }

  @Override
  public CompletableFuture<?> writeRow(int id, byte[] value) {
    return runCommand(jedis -> jedis.set(rows.encodeKey(id), value));
  }

  @Override
  public long getLocalHitCount() {
    return 0;
  }

  private CompletableFuture<?> runCommand(Consumer<Jedis> command) {
    Jedis jedis = pool.remove();
    command.accept(jedis);
    pool.add(jedis);
    return CompletableFuture.completedFuture(true);
  }
}
