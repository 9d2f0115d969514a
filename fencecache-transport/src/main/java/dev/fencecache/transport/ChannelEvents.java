package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import javax.net.ssl.SSLException;

/**
 * The last handler of a pipeline, which passes events and failures to a {@link NettyConnection}.
 */
final class ChannelEvents extends ChannelInboundHandlerAdapter {
  private final NettyConnection connection;
  private final ConnectionSet connections;
  private final boolean accepted;

  ChannelEvents(NettyConnection connection, ConnectionSet connections, boolean accepted) {
    this.connection = connection;
    this.connections = connections;
    this.accepted = accepted;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    connection.attachChannel(context.channel());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connection.requestFlush();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connection.getInput().drainSharedMemory();
    connection.close();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    connection.handleWritability(context.channel().isWritable());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object received) {
    connection.getInput().receiveBytes((ByteBuf) received);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    handleFailure(error);
  }

  void handleFailure(Throwable error) {
    if (connection.isClosed()) {
      return;
    }
    if (error instanceof MalformedMessageException) {
      connection.refuse(
          RequestError.of(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage())));
    } else if ((error instanceof SSLException ? error : error.getCause())
        instanceof SSLException cause) {
      // The message of a NotSslRecordException can quote the peer's bytes, and so its credential.
      String detail =
          cause instanceof NotSslRecordException
              ? "the peer does not use TLS"
              : "TLS failed: " + cause.getMessage();
      if (!accepted) {
        connections.setLastHandshakeError(RequestError.of(ErrorCode.UNAVAILABLE, detail));
      }
      connection.abort("tls", detail);
    } else {
      if (!(error instanceof IOException)) {
        connections.reportInternalError(error);
      }
      connection.close();
    }
  }
}
