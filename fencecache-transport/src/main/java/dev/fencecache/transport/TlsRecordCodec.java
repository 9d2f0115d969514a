package dev.fencecache.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Encrypts and decrypts records with the native engine once the handshake is complete. It takes the
 * place of {@link SslHandler}, whose queues and promises cost a sparse connection more than the
 * cipher (journal/sparse-reads.md). Failures reach the pipeline, and not the promise of a write.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The void promise reports to the pipeline.
public final class TlsRecordCodec extends ChannelDuplexHandler {
  private static final int MAX_CONTENT_BYTES = 16 * 1024;

  /** Fits a record's header and tag, and a key update before it. */
  private static final int MAX_OVERHEAD_BYTES = 128;

  private final ReferenceCountedOpenSslEngine engine;

  private TlsRecordCodec(ReferenceCountedOpenSslEngine engine) {
    this.engine = engine;
  }

  /** Replaces the pipeline's TLS handler, if it has one with the native engine. */
  public static void replaceSslHandler(ChannelPipeline pipeline) {
    if (!pipeline.channel().eventLoop().inEventLoop()) {
      // Netty would activate the codec later, and send the frames in between unencrypted.
      throw new IllegalStateException("the TLS handler must be replaced on the channel's loop");
    }
    if (pipeline.first() instanceof SslHandler handler
        && handler.engine() instanceof ReferenceCountedOpenSslEngine engine) {
      engine.retain();
      pipeline.replace(handler, null, new TlsRecordCodec(engine));
    }
  }

  /** Sends the TLS alert that ends the output, if the pipeline has either kind of TLS handler. */
  public static void closeOutbound(ChannelPipeline pipeline) {
    if (pipeline.first() instanceof SslHandler handler) {
      handler.closeOutbound();
    } else if (pipeline.first() instanceof TlsRecordCodec codec) {
      codec.engine.closeOutbound();
      ByteBuffer alert = ByteBuffer.allocate(MAX_OVERHEAD_BYTES);
      try {
        codec.engine.wrap(ByteBuffer.allocate(0), alert);
        pipeline.firstContext().writeAndFlush(Unpooled.wrappedBuffer(alert.flip()));
      } catch (SSLException e) {
        pipeline.fireExceptionCaught(e);
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws SSLException {
    var records = (ByteBuf) bytes;
    ByteBuf content = Unpooled.EMPTY_BUFFER;
    try {
      // The engine holds an incomplete record until a later read completes it.
      content = context.alloc().directBuffer(records.readableBytes() + MAX_CONTENT_BYTES);
      SSLEngineResult result =
          engine.unwrap(
              records.internalNioBuffer(records.readerIndex(), records.readableBytes()),
              content.internalNioBuffer(0, content.capacity()));
      context.fireChannelRead(content.writerIndex(result.bytesProduced()).retain());
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        context.close();
      } else if (result.bytesConsumed() < records.readableBytes()
          || result.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING) {
        throw new SSLException("a record is invalid");
      }
    } finally {
      content.release();
      records.release();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise)
      throws SSLException {
    var content = (ByteBuf) bytes;
    try {
      while (content.isReadable()) {
        int length = Math.min(content.readableBytes(), MAX_CONTENT_BYTES);
        ByteBuf record = context.alloc().directBuffer(length + MAX_OVERHEAD_BYTES);
        try {
          SSLEngineResult result =
              engine.wrap(
                  content.internalNioBuffer(content.readerIndex(), length),
                  record.internalNioBuffer(0, record.capacity()));
          if (result.bytesProduced() == 0) {
            throw new SSLException("encryption ended with status=" + result.getStatus());
          }
          content.skipBytes(result.bytesConsumed());
          context.write(record.writerIndex(result.bytesProduced()).retain(), context.voidPromise());
        } finally {
          record.release();
        }
      }
      if (!promise.isVoid()) {
        context.write(Unpooled.EMPTY_BUFFER, promise);
      }
    } finally {
      content.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    engine.release();
  }
}
