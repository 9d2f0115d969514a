package dev.fencecache.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.command.Arguments;
import dev.fencecache.gateway.command.Command;
import dev.fencecache.gateway.command.CommandQueue;
import dev.fencecache.gateway.command.CommitCommand;
import dev.fencecache.gateway.command.CommitRequest;
import dev.fencecache.gateway.command.ErrorReply;
import dev.fencecache.gateway.command.PermitCommand;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Translates the requests that draw permits and commit rows into commands. Throws {@link
 * IllegalArgumentException}.
 */
final class CommitRoutes {
  static final String PERMITS_PATH = "/v1/permits";
  static final String COMMIT_PATH = "/v1/commit";

  private static final String PERMIT_HEADER = "Fencecache-Permit";
  private static final String PERMIT_USAGE =
      "draw a permit with POST %s, then send the write with the header '%s: <permit>'"
          .formatted(PERMITS_PATH, PERMIT_HEADER);

  private final CommandQueue queue;
  private final boolean acceptsPlainWrites;

  CommitRoutes(CommandQueue queue, boolean acceptsPlainWrites) {
    this.queue = queue;
    this.acceptsPlainWrites = acceptsPlainWrites;
  }

  Command routeDraw(QueryStringDecoder uri, Consumer<HttpReply> responder) {
    int count = 1;
    for (Map.Entry<String, List<String>> parameter : uri.parameters().entrySet()) {
      if (!parameter.getKey().equals("count")) {
        throw new IllegalArgumentException(
            "query parameter " + Arguments.quoteText(parameter.getKey()) + " must be count");
      }
      count = Arguments.parsePermitCount(String.join(",", parameter.getValue()));
    }
    return new PermitCommand(count, draw -> responder.accept(createPermitResponse(draw)));
  }

  /** Routes a {@code PUT}, or a {@code DELETE} if {@code value} is null. */
  Command routeWrite(
      Key key, byte @Nullable [] value, HttpHeaders headers, Consumer<HttpReply> responder) {
    var write = new Write(key, value, Preconditions.parseExpectedVersion(headers));
    CommitRequest request = createRequest(List.of(write), headers);
    if (!acceptsPlainWrites && !request.isSafeToResend()) {
      throw new IllegalArgumentException(
          "a write needs a permit, so that a resend cannot revert a later edit: " + PERMIT_USAGE);
    }
    return createCommand(request, receipt -> createWriteResponse(write, receipt), responder);
  }

  Command routeTransaction(byte[] body, HttpHeaders headers, Consumer<HttpReply> responder) {
    if (Preconditions.parseExpectedVersion(headers) != Write.ANY_VERSION) {
      throw new IllegalArgumentException(
          "a transaction takes \"if_version\" in each write instead of If-Match or If-None-Match");
    }
    CommitRequest request = createRequest(CommitBody.parseWrites(body), headers);
    if (request.permit() == null) {
      throw new IllegalArgumentException("a transaction needs a permit: " + PERMIT_USAGE);
    }
    return createCommand(
        request,
        receipt ->
            new HttpReply(
                HttpResponseStatus.OK,
                HttpResponses.JSON_TYPE,
                JsonBodies.formatVersions(receipt.versions())),
        responder);
  }

  private static CommitRequest createRequest(List<Write> writes, HttpHeaders headers) {
    String permit = Preconditions.findHeader(headers, PERMIT_HEADER);
    // Beside a permit the header is redundant, and some libraries retry only if it is set.
    if (permit == null && headers.contains("Idempotency-Key")) {
      throw new IllegalArgumentException(
          "a write takes a permit instead of an Idempotency-Key: " + PERMIT_USAGE);
    }
    return new CommitRequest(
        writes,
        permit == null ? null : Permit.parse(permit),
        headers.get(HttpResponses.TOKEN_HEADER));
  }

  private Command createCommand(
      CommitRequest request, Function<Receipt, HttpReply> encoder, Consumer<HttpReply> responder) {
    return new CommitCommand(
        queue,
        request,
        commit -> {
          ErrorReply error = commit.getError();
          responder.accept(
              error == null
                  ? HttpResponses.addToken(encoder.apply(commit.getReceipt()), queue)
                  : HttpResponses.createError(error));
        });
  }

  /** No line end follows the last permit, so that the body of a single one is a header value. */
  private static HttpReply createPermitResponse(PermitCommand draw) {
    ErrorReply error = draw.getError();
    return error == null
        ? new HttpReply(
            HttpResponseStatus.OK,
            "text/plain",
            Unpooled.copiedBuffer(String.join("\n", draw.formatPermits()), US_ASCII))
        : HttpResponses.createError(error);
  }

  private static HttpReply createWriteResponse(Write write, Receipt receipt) {
    HttpReply response = HttpResponses.createEmpty(HttpResponseStatus.NO_CONTENT);
    long version = receipt.versions()[0];
    response.addHeader(HttpResponses.VERSION_HEADER, version);
    // An ETag lets a cache store the request's body, and PostgreSQL can store other bytes.
    if (write.value() != null && receipt.exact()) {
      response.addHeader("ETag", Preconditions.formatEntityTag(version));
    }
    return response;
  }
}
