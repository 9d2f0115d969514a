package dev.fencecache.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Netty's request decoder, with an estimate of the memory that an incomplete header holds in it.
 * Each inbound buffer causes one decoding step, and the remaining bytes stay buffered.
 */
final class MeasuredRequestDecoder extends HttpRequestDecoder {
  static final int MAX_REQUEST_LINE_BYTES = 4096;
  static final int MAX_HEADER_BYTES = 8192;
  static final int MAX_HEADER_COUNT = 100;

  /** The approximate heap size of a header's objects, beyond its text. */
  private static final int HEADER_OVERHEAD_BYTES = 128;

  private @Nullable HttpMessage incompleteRequest;

  // Of the current request, including the trailers of a chunked body.
  private int headerCount;

  MeasuredRequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES));
    setSingleDecode(true);
  }

  /** Returns an upper estimate of the heap size of a request's line and headers. */
  static long countHeaderBytes(HttpMessage request) {
    return MAX_REQUEST_LINE_BYTES
        + MAX_HEADER_BYTES
        + (long) request.headers().size() * HEADER_OVERHEAD_BYTES;
  }

  long getByteCount() {
    return internalBuffer().capacity()
        + (incompleteRequest == null ? 0 : countHeaderBytes(incompleteRequest));
  }

  /** Returns whether the decoder holds no part of a request's line or header. */
  boolean isIdle() {
    return incompleteRequest == null && actualReadableBytes() == 0;
  }

  int getUndecodedByteCount() {
    return actualReadableBytes();
  }

  /**
   * Frees the headers now; a closed channel stays reachable until the event loop deregisters it.
   */
  void discardIncompleteRequest() {
    if (incompleteRequest != null) {
      incompleteRequest.headers().clear();
    }
  }

  @Override
  protected HttpMessage createMessage(String[] requestLine) throws Exception {
    HttpMessage request = super.createMessage(requestLine);
    incompleteRequest = request;
    headerCount = 0;
    return request;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException();
    }
    return super.splitHeaderName(line, start, length);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    super.decode(context, input, output);
    if (!output.isEmpty()) {
      incompleteRequest = null;
    }
  }
}
