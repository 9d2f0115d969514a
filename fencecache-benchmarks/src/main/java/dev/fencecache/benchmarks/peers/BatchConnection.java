package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/**
 * A connection with one batch of requests in flight. The caller busy-polls it, because waking a
 * sleeping client would be charged to the server. Not thread-safe.
 */
final class BatchConnection implements AutoCloseable {
  private static final int READ_BYTES = 64 * 1024;

  private final WireProtocol protocol;
  private final Dataset rows;
  private final SocketChannel channel;
  private final ByteBuf output = Unpooled.directBuffer();
  private final ByteBuf input = Unpooled.directBuffer();
  private int[] ids = {};
  private int replyCount;
  private long sentAtNanos;

  BatchConnection(Endpoint endpoint, Transport transport, Dataset rows) {
    this.protocol = endpoint.protocol();
    this.rows = rows;
    try {
      channel = SocketChannel.open(endpoint.getAddress(transport));
      if (transport != Transport.UNIX_SOCKET) {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      }
      channel.configureBlocking(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    protocol.writeHandshake(output);
  }

  void sendGets(int[] batchIds) {
    sendBatch(batchIds, (buffer, id) -> protocol.writeGet(buffer, rows.encodeKey(id)));
  }

  void sendBatch(int[] batchIds, ObjIntConsumer<ByteBuf> encoder) {
    ids = batchIds;
    replyCount = 0;
    sentAtNanos = System.nanoTime();
    output.discardReadBytes();
    for (int id : ids) {
      encoder.accept(output, id);
    }
    transferBytes();
  }

  /**
   * Verifies the replies that have arrived, reports each hit's id, and returns whether the batch is
   * complete.
   */
  boolean pollReplies(IntConsumer hitConsumer) {
    while (replyCount < ids.length) {
      int id = ids[replyCount];
      WireProtocol.Reply reply = protocol.readReply(input, value -> rows.checkValue(id, value));
      if (reply == WireProtocol.Reply.HIT) {
        hitConsumer.accept(id);
      }
      if (reply != WireProtocol.Reply.INCOMPLETE) {
        replyCount++;
      } else if (transferBytes() == 0) {
        if (System.nanoTime() - sentAtNanos > BenchmarkCluster.TIMEOUT.toNanos()) {
          throw new IllegalStateException(
              "no reply for key="
                  + rows.formatKey(id)
                  + " within timeout="
                  + BenchmarkCluster.TIMEOUT);
        }
        return false;
      }
    }
    return true;
  }

  void waitForReplies(IntConsumer hitConsumer) {
    while (!pollReplies(hitConsumer)) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void close() {
    output.release();
    input.release();
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int transferBytes() {
    try {
      int byteCount =
          output.isReadable()
              ? output.readBytes(channel, output.readableBytes())
              : input.discardReadBytes().writeBytes(channel, READ_BYTES);
      if (byteCount < 0) {
        throw new EOFException(
            "the server at address=" + channel.getRemoteAddress() + " closed the connection");
      }
      return byteCount;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
