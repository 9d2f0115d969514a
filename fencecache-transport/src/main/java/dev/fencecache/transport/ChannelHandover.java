package dev.fencecache.transport;

import dev.fencecache.core.runtime.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The last handler of a channel that is being opened. Once TCP and TLS are established, it moves
 * the channel to the event loop that will serve it, completes {@code opened} there, and passes what
 * has arrived meanwhile to the handlers that this installed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel.
final class ChannelHandover extends ChannelInboundHandlerAdapter {
  private static final int MAX_CLIENT_HELLO_BYTES = 32 * 1024;

  private final EventLoop target;
  private final CompletableFuture<Channel> opened;
  private ByteBuf heldBytes = Unpooled.EMPTY_BUFFER;
  private @Nullable Supplier<Timer> handshakeScheduler;
  private @Nullable Timer queuedHandshake;
  private boolean established;
  private boolean inputEnded;

  ChannelHandover(EventLoop target, CompletableFuture<Channel> opened) {
    this.target = target;
    this.opened = opened;
  }

  /**
   * Makes an accepted channel join {@code queue} at its first bytes. Until then it has no TLS
   * state.
   */
  void acceptTls(Channel channel, TlsContexts tls, HandshakeQueue queue) {
    handshakeScheduler = () -> queue.addHandshake(() -> startTls(channel, tls));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context
        .channel()
        .config()
        .setRecvByteBufAllocator(new ReadSizer())
        .setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    if (handshakeScheduler == null && context.pipeline().get(SslHandler.class) == null) {
      startMove(context.channel());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    heldBytes =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), heldBytes, (ByteBuf) bytes);
    if (!established && heldBytes.readableBytes() > MAX_CLIENT_HELLO_BYTES) {
      context.close();
    } else if (handshakeScheduler != null) {
      queuedHandshake = handshakeScheduler.get();
      handshakeScheduler = null;
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      startMove(context.channel());
    } else if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      if (!established) {
        context.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    opened.completeExceptionally(error);
    context.close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (queuedHandshake != null) {
      queuedHandshake.cancel();
    }
    takeHeldBytes().release();
    if (!opened.isDone()) {
      opened.completeExceptionally(new ClosedChannelException());
    }
  }

  private void startTls(Channel channel, TlsContexts tls) {
    queuedHandshake = null;
    try {
      channel.pipeline().addFirst(tls.createServerHandler(channel.alloc()));
      channel.pipeline().fireChannelRead(takeHeldBytes()).fireChannelReadComplete();
    } catch (RuntimeException | Error e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  private void startMove(Channel channel) {
    established = true;
    channel.config().setAutoRead(false);
    // The tasks that the TLS handler queues for the current event must run on this loop first.
    channel
        .eventLoop()
        .execute(() -> channel.deregister().addListener(done -> registerChannel(channel)));
  }

  private void registerChannel(Channel channel) {
    if (channel.isOpen()) {
      // A listener that is added before the registration runs ahead of the channel's next event.
      target.register(
          new DefaultChannelPromise(channel, target).addListener(done -> completeMove(channel)));
    }
  }

  private void completeMove(Channel channel) {
    ChannelHandlerContext context = channel.pipeline().context(this);
    channel.config().setAutoRead(true).setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    if (!opened.complete(channel)) {
      channel.close();
      return;
    }
    if (heldBytes.isReadable()) {
      context.fireChannelRead(takeHeldBytes()).fireChannelReadComplete();
    }
    if (inputEnded) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
    channel.pipeline().remove(this);
  }

  private ByteBuf takeHeldBytes() {
    ByteBuf bytes = heldBytes;
    heldBytes = Unpooled.EMPTY_BUFFER;
    return bytes;
  }
}
