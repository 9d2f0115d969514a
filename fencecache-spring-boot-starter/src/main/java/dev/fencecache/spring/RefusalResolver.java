package dev.fencecache.spring;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.client.exception.OverloadedException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;
import org.springframework.web.servlet.HandlerExceptionResolver;
import org.springframework.web.servlet.ModelAndView;

/** Answers a refusal with 503 and {@code Retry-After}, unless the application has handled it. */
final class RefusalResolver implements HandlerExceptionResolver {
  @Override
  public @Nullable ModelAndView resolveException(
      HttpServletRequest request,
      HttpServletResponse response,
      @Nullable Object handler,
      Exception error) {
    FenceCacheException refusal = Refusals.findRefusal(error);
    // After the last two, the response's cookie has a session that can continue.
    boolean canRetry =
        (refusal != null && refusal.isRetrySafe())
            || refusal instanceof HistoryChangedException
            || refusal instanceof InvalidTokenException;
    if (!canRetry || response.isCommitted()) {
      return null;
    }
    long delaySeconds =
        refusal instanceof OverloadedException overload
            ? overload.getRetryAfter().toSeconds() + 1
            : 1;
    response.setHeader(HttpHeaders.RETRY_AFTER, Long.toString(delaySeconds));
    try {
      response.sendError(HttpServletResponse.SC_SERVICE_UNAVAILABLE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ModelAndView();
  }
}
