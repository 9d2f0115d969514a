package dev.fencecache.gateway.resp;

import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.connection.ConnectionRegistry;
import dev.fencecache.gateway.connection.GatewayConnection;
import dev.fencecache.transport.AccessPolicy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.List;

/** Serves RESP2 and RESP3 on one channel. */
public final class RespConnection extends GatewayConnection {
  /**
   * Many clients send a whole pipeline before they read any reply, and would deadlock if the
   * gateway stopped reading when its replies back up.
   */
  private static final int MAX_READ_AHEAD_BYTES = 32 << 20;

  private static final int MAX_GET_BATCH_SIZE = 16;

  private final List<Key> getKeys = new ArrayList<>();
  private final RespWriter writer;
  private final RespDispatcher dispatcher;
  private RespParser parser = new RespParser();
  private ByteBuf input = Unpooled.EMPTY_BUFFER;

  private RespConnection(
      ConnectionRegistry registry,
      Channel channel,
      AccessPolicy accessPolicy,
      RedisWriteMode mode) {
    super(registry, channel);
    writer = new RespWriter(channel.alloc(), this::writeMessage);
    dispatcher =
        new RespDispatcher(
            registry.getTotals(), accessPolicy, mode, queue, writer, this::closeAfterReplies);
  }

  public static void initializeChannel(
      ConnectionRegistry registry,
      Channel channel,
      AccessPolicy accessPolicy,
      RedisWriteMode mode) {
    channel.pipeline().addLast(new RespConnection(registry, channel, accessPolicy, mode));
  }

  @Override
  protected void bufferInput(Object message) {
    if (input.isReadable()) {
      input.discardSomeReadBytes();
    }
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), input, (ByteBuf) message);
  }

  @Override
  protected int parseRequests() {
    int requestCount = dispatcher.runsGetsAtOnce() ? parseGets() : 0;
    if (requestCount == 0 && parseCommand()) {
      requestCount = 1;
    }
    if (!input.isReadable()) {
      releaseBuffer();
    }
    return requestCount;
  }

  private int parseGets() {
    for (Key key; getKeys.size() < MAX_GET_BATCH_SIZE && (key = parser.parseGet(input)) != null; ) {
      getKeys.add(key);
    }
    int keyCount = getKeys.size();
    dispatcher.dispatchGets(getKeys);
    getKeys.clear();
    return keyCount;
  }

  private boolean parseCommand() {
    try {
      List<byte[]> arguments =
          parser.parseCommand(
              input,
              isAuthenticated() ? RespParser.MAX_COMMAND_BYTES : RespParser.MAX_INLINE_BYTES);
      if (arguments == null) {
        return false;
      }
      dispatcher.dispatchRequest(new RespRequest(arguments));
    } catch (IllegalArgumentException e) {
      dispatcher.refuseRequest("ERR " + e.getMessage());
    } catch (RespProtocolException e) {
      dispatcher.refuseRequest("ERR Protocol error: " + e.getMessage());
      closeAfterProtocolError();
    }
    return true;
  }

  @Override
  protected void writeBufferedOutput() {
    writer.completeReplies();
  }

  @Override
  protected boolean canQueueRequest() {
    return queue.hasCapacity();
  }

  @Override
  protected long getInputBytes() {
    return input.capacity() + parser.getByteCount() + dispatcher.getByteCount();
  }

  @Override
  protected void releaseInput() {
    releaseBuffer();
    parser = new RespParser();
    dispatcher.abortBlock();
  }

  @Override
  protected boolean hasOpenBlock() {
    return dispatcher.hasOpenBlock();
  }

  @Override
  protected boolean shouldReadAhead() {
    return !isWritable() && isAuthenticated() && input.readableBytes() < MAX_READ_AHEAD_BYTES;
  }

  @Override
  protected boolean isAuthenticated() {
    return dispatcher.isAuthenticated();
  }

  private void releaseBuffer() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }
}
