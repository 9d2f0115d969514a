package dev.fencecache.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/**
 * Netty's request decoder, with an estimate of the memory that an incomplete header holds in it.
 */
final class MeasuredRequestDecoder extends HttpRequestDecoder {
  static final int MAX_REQUEST_LINE_BYTES = 4096;
  static final int MAX_HEADER_BYTES = 8192;

  /** A header line of four bytes becomes objects of about 128 bytes. */
  private static final int MAX_EXPANSION_FACTOR = 32;

  private long incompleteBytes;

  MeasuredRequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES));
  }

  long getByteCount() {
    return MAX_EXPANSION_FACTOR * incompleteBytes + internalBuffer().capacity();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int readableBytes = input.readableBytes();
    super.decode(context, input, output);
    incompleteBytes =
        output.isEmpty() ? incompleteBytes + readableBytes - input.readableBytes() : 0;
  }
}
