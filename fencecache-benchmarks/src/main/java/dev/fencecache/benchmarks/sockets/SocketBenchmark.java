package dev.fencecache.benchmarks.sockets;

import dev.fencecache.benchmarks.harness.CpuAffinity;
import dev.fencecache.benchmarks.harness.CpuLayout;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/**
 * Exchanges the bytes of 1 KiB reads over loopback TCP and does nothing else. That is the least
 * that any client and server which sleep between batches can cost on this machine.
 */
public final class SocketBenchmark {
  private static final int REQUEST_BYTES = 16;
  private static final int REPLY_BYTES = 1024;

  /** The CPU time of each side per read. */
  public record Result(double clientMicros, double serverMicros) {}

  private final int depth;
  private final int batchCount;

  /** Each of {@code batchCount} round trips carries {@code depth} reads. */
  public SocketBenchmark(int depth, int batchCount) {
    this.depth = depth;
    this.batchCount = batchCount;
  }

  public Result measureCost(CpuLayout layout) throws IOException {
    try (var listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var client = SocketChannel.open(listener.getLocalAddress());
        var server = listener.accept()) {
      var clientMicros = startSide(client, /* isClient= */ true, layout.getClientCpus(1));
      var serverMicros = startSide(server, /* isClient= */ false, layout.getServerCpus(1));
      return new Result(clientMicros.join(), serverMicros.join());
    }
  }

  private CompletableFuture<Double> startSide(SocketChannel socket, boolean isClient, BitSet cpus) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (socket) {
            CpuAffinity.pinCurrentThread(cpus);
            return exchangeBatches(socket, isClient);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  private double exchangeBatches(SocketChannel socket, boolean isClient) throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    ByteBuffer requests = ByteBuffer.allocateDirect(depth * REQUEST_BYTES);
    ByteBuffer replies = ByteBuffer.allocateDirect(depth * REPLY_BYTES);
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < batchCount; index++) {
      transferBuffer(socket, requests, isClient);
      transferBuffer(socket, replies, !isClient);
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    return (double) cpuNanos / 1e3 / batchCount / depth;
  }

  private static void transferBuffer(SocketChannel socket, ByteBuffer buffer, boolean sending)
      throws IOException {
    buffer.clear();
    while (buffer.hasRemaining()) {
      if ((sending ? socket.write(buffer) : socket.read(buffer)) < 0) {
        throw new EOFException("the other side closed the connection");
      }
    }
  }
}
