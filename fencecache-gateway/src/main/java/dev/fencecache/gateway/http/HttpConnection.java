package dev.fencecache.gateway.http;

import static dev.fencecache.gateway.http.MeasuredRequestDecoder.MAX_HEADER_BYTES;
import static dev.fencecache.gateway.http.MeasuredRequestDecoder.MAX_REQUEST_LINE_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.fencecache.core.data.Limits;
import dev.fencecache.gateway.command.Arguments;
import dev.fencecache.gateway.command.Command;
import dev.fencecache.gateway.command.ErrorKind;
import dev.fencecache.gateway.connection.ConnectionRegistry;
import dev.fencecache.gateway.connection.GatewayConnection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves HTTP/1.1 on one channel. It authorizes a request before it accepts the body, and passes
 * every response, interim ones and refusals included, through the queue to keep their order.
 *
 * <p>The decoder follows this handler in the pipeline and runs on demand, because one socket read
 * can contain thousands of chunks.
 */
public final class HttpConnection extends GatewayConnection {
  private static final int MAX_BATCH_BODY_BYTES = 2 << 20;

  /** Holds the largest transaction in Base64. */
  private static final int MAX_COMMIT_BODY_BYTES = Limits.MAX_TRANSACTION_BYTES / 2 * 3;

  /** The approximate heap size of a decoded object, beyond its content. */
  private static final int OBJECT_OVERHEAD_BYTES = 128;

  private final MeasuredRequestDecoder decoder = new MeasuredRequestDecoder();
  private final HttpAuthorizer authorizer;
  private final HttpRouter router;
  private final RepeatedHeaders repeatedHeaders = new RepeatedHeaders();
  private final Deque<HttpObject> input = new ArrayDeque<>();
  private long inputBytes;
  private boolean authenticated;
  private @Nullable HttpRequest currentRequest;
  private ByteArrayOutputStream currentBody = new ByteArrayOutputStream(0);

  private HttpConnection(
      ConnectionRegistry registry,
      Channel channel,
      HttpAuthorizer authorizer,
      boolean acceptsPlainWrites) {
    super(registry, channel);
    this.authorizer = authorizer;
    router =
        new HttpRouter(
            queue,
            channel::alloc,
            registry.getTotals().getLimits().getMaxReplyBytes(),
            acceptsPlainWrites);
  }

  public static void initializeChannel(
      ConnectionRegistry registry,
      Channel channel,
      HttpAuthorizer authorizer,
      boolean acceptsPlainWrites) {
    var connection = new HttpConnection(registry, channel, authorizer, acceptsPlainWrites);
    channel
        .pipeline()
        .addLast(connection, connection.decoder, connection.new DecodedObjectHandler());
  }

  @Override
  protected void bufferInput(Object message) {
    var bytes = (ByteBuf) message;
    byte[] candidate =
        input.isEmpty() && currentRequest == null && decoder.isIdle()
            ? RepeatedHeaders.copyCandidate(bytes)
            : null;
    HttpRequest repeated = candidate == null ? null : repeatedHeaders.matchRequest(candidate);
    if (repeated != null) {
      bytes.release();
      addObject(repeated);
      addObject(LastHttpContent.EMPTY_LAST_CONTENT);
      return;
    }
    channel.pipeline().context(this).fireChannelRead(bytes);
    decodeNextObject();
    if (candidate != null
        && decoder.isIdle()
        && input.size() == 2
        && input.getFirst() instanceof HttpRequest request
        && request.decoderResult().isSuccess()
        && input.getLast().equals(LastHttpContent.EMPTY_LAST_CONTENT)
        && !HttpUtil.isTransferEncodingChunked(request)) {
      repeatedHeaders.recordRequest(candidate, request);
    }
  }

  @Override
  protected int parseRequests() {
    HttpObject object = input.poll();
    if (object == null) {
      return 0;
    }
    inputBytes -= countBytes(object);
    try {
      checkDecoding(object);
      if (object instanceof HttpRequest request) {
        startRequest(request);
      }
      if (object instanceof HttpContent content) {
        appendContent(requireNonNull(currentRequest), content);
      }
    } catch (HttpError error) {
      // The rest of the request is unread, so the connection cannot be reused.
      boolean omitBody = currentRequest != null && currentRequest.method().equals(HttpMethod.HEAD);
      queue.add(
          Command.ofReply(
              0, () -> writeResponse(error.toResponse(), omitBody, /* keepAlive= */ false)));
      closeAfterProtocolError();
    } finally {
      ReferenceCountUtil.release(object);
    }
    decodeNextObject();
    return 1;
  }

  /** The decoder reports truncated headers only at the end of input. */
  @Override
  protected void handleInputEnd() {
    channel.pipeline().context(this).fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    parseRequests();
  }

  /** Pipelining is rare in HTTP, and one request at a time bounds the headers that are retained. */
  @Override
  protected boolean canQueueRequest() {
    return queue.isEmpty();
  }

  @Override
  protected long getInputBytes() {
    // The body's array doubles as it grows.
    return decoder.getByteCount()
        + inputBytes
        + (currentRequest == null ? 0 : countBytes(currentRequest))
        + 2L * currentBody.size();
  }

  @Override
  protected void releaseInput() {
    input.forEach(ReferenceCountUtil::release);
    input.clear();
    decoder.discardIncompleteRequest();
    if (channel.pipeline().context(decoder) != null) {
      channel.pipeline().remove(decoder);
    }
    inputBytes = 0;
    clearCurrentRequest();
  }

  @Override
  protected boolean shouldReadAhead() {
    return input.isEmpty();
  }

  @Override
  protected boolean isAuthenticated() {
    return authenticated;
  }

  private void addObject(HttpObject object) {
    input.add(object);
    inputBytes += countBytes(object);
  }

  /** Decodes until {@code input} has an object or the decoder needs more bytes. */
  private void decodeNextObject() {
    int previousByteCount = 0;
    while (isOpen() && input.isEmpty() && decoder.getUndecodedByteCount() != previousByteCount) {
      previousByteCount = decoder.getUndecodedByteCount();
      channel.pipeline().context(this).fireChannelRead(Unpooled.EMPTY_BUFFER);
    }
  }

  private void startRequest(HttpRequest request) {
    currentRequest = request;
    authorizer.authorizeRequest(request);
    authenticated = true;
    checkBodySize(request, HttpUtil.getContentLength(request, 0L));
    if (request.headers().contains(HttpHeaderNames.CONTENT_ENCODING)
        || request.headers().contains(HttpHeaderNames.CONTENT_RANGE)) {
      throw reject(
          HttpResponseStatus.BAD_REQUEST, "Content-Encoding and Content-Range are unsupported");
    }
    // Netty removes only the chunked coding, so any other would become part of the value.
    String codings = String.join(",", request.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING));
    if (!codings.isEmpty() && !HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(codings)) {
      throw reject(
          HttpResponseStatus.BAD_REQUEST,
          "Transfer-Encoding=" + Arguments.quoteText(codings) + " must be chunked");
    }
    if (HttpUtil.is100ContinueExpected(request)) {
      queue.add(
          Command.ofReply(
              0,
              () ->
                  writeMessage(Unpooled.copiedBuffer("HTTP/1.1 100 Continue\r\n\r\n", US_ASCII))));
    }
  }

  private void appendContent(HttpRequest request, HttpContent content) {
    checkBodySize(request, (long) currentBody.size() + content.content().readableBytes());
    currentBody.writeBytes(ByteBufUtil.getBytes(content.content()));
    if (content instanceof LastHttpContent) {
      byte[] body = currentBody.toByteArray();
      clearCurrentRequest();
      enqueueRequest(request, body);
    }
  }

  private void enqueueRequest(HttpRequest request, byte[] body) {
    boolean keepAlive = HttpUtil.isKeepAlive(request);
    boolean omitBody = request.method().equals(HttpMethod.HEAD);
    Consumer<HttpReply> responder = response -> writeResponse(response, omitBody, keepAlive);
    try {
      queue.add(router.routeRequest(request, body, responder));
    } catch (HttpError error) {
      queue.add(Command.ofReply(0, () -> responder.accept(error.toResponse())));
    }
    if (!keepAlive) {
      closeAfterReplies();
    }
  }

  private void writeResponse(HttpReply response, boolean omitBody, boolean keepAlive) {
    response
        .addHeader("Connection", keepAlive && isOpen() ? "keep-alive" : "close")
        .encode(channel.alloc(), omitBody, this::writeMessage);
  }

  private void clearCurrentRequest() {
    currentRequest = null;
    currentBody = new ByteArrayOutputStream(0);
  }

  private static void checkDecoding(HttpObject object) {
    Throwable cause = object.decoderResult().cause();
    if (cause instanceof TooLongHttpLineException) {
      throw reject(
          HttpResponseStatus.REQUEST_URI_TOO_LONG,
          "request_line_bytes exceeds the limit of " + MAX_REQUEST_LINE_BYTES);
    }
    if (cause instanceof TooLongFrameException) {
      throw reject(
          HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
          "the headers exceed %s bytes or %s fields"
              .formatted(MAX_HEADER_BYTES, MeasuredRequestDecoder.MAX_HEADER_COUNT));
    }
    if (cause != null) {
      throw reject(HttpResponseStatus.BAD_REQUEST, "the request is not valid HTTP/1.1");
    }
  }

  private static void checkBodySize(HttpRequest request, long byteCount) {
    boolean isValue = request.method().equals(HttpMethod.PUT);
    int limit = MAX_BATCH_BODY_BYTES;
    if (isValue) {
      limit = Limits.MAX_VALUE_BYTES;
    } else if (byteCount > limit && HttpRouter.hasPath(request, CommitRoutes.COMMIT_PATH)) {
      limit = MAX_COMMIT_BODY_BYTES;
    }
    if (byteCount > limit) {
      throw reject(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          (isValue ? "value_bytes=" : "body_bytes=")
              + byteCount
              + " exceeds the limit of "
              + limit);
    }
  }

  private static HttpError reject(HttpResponseStatus status, String message) {
    return new HttpError(status, ErrorKind.REJECTED.name(), message);
  }

  private static long countBytes(HttpObject object) {
    return switch (object) {
      case HttpRequest request -> MeasuredRequestDecoder.countHeaderBytes(request);
      case HttpContent content -> OBJECT_OVERHEAD_BYTES + content.content().readableBytes();
      default -> OBJECT_OVERHEAD_BYTES;
    };
  }

  /** Queues the decoder's objects, and releases the bytes that it forwards on its removal. */
  private final class DecodedObjectHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpObject object) {
        addObject(object);
      } else {
        ReferenceCountUtil.release(message);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      HttpConnection.this.exceptionCaught(context, cause);
    }
  }
}
