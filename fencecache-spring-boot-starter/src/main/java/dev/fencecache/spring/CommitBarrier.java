package dev.fencecache.spring;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import jakarta.servlet.http.HttpServletResponse;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;

/**
 * Delays the end of a response whose handler has made a commit that its cookies do not cover, until
 * the staleness bound makes every read reflect that commit. Thread-safe.
 */
final class CommitBarrier {
  private final LongSupplier clock;
  private volatile @Nullable HttpServletResponse handlerResponse;
  private volatile @Nullable Thread filterThread;
  private volatile long cookieExpiryNanos;
  private volatile long deadlineNanos;

  CommitBarrier(LongSupplier clock) {
    this.clock = clock;
    cookieExpiryNanos = clock.getAsLong();
    deadlineNanos = cookieExpiryNanos;
  }

  /** Records that the user's reads observe all commits for {@code maxAge} from now. */
  void recordCookie(Duration maxAge) {
    cookieExpiryNanos = clock.getAsLong() + maxAge.toNanos();
  }

  void recordHandlerStart(HttpServletResponse response) {
    handlerResponse = response;
    filterThread = null;
  }

  /** The handler continues on other threads, and the calling thread returns to the filters. */
  void recordAsyncStart() {
    filterThread = Thread.currentThread();
  }

  /** Later commits, such as those of an access log, are not the user's edits. */
  void recordHandlerEnd() {
    handlerResponse = null;
  }

  void recordCommit() {
    long visibleAtNanos = clock.getAsLong() + ReadRequirement.MAX_STALENESS_NANOS;
    if (visibleAtNanos - cookieExpiryNanos > 0 && isHandlerStreaming()) {
      deadlineNanos = visibleAtNanos;
    }
  }

  long computeDelayNanos() {
    return Math.max(0, deadlineNanos - clock.getAsLong());
  }

  void awaitVisibility() throws InterruptedIOException {
    try {
      TimeUnit.NANOSECONDS.sleep(computeDelayNanos());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before the request's commits were visible");
    }
  }

  /** A response of known length ends with its last byte, so a delay would have no effect. */
  private boolean isHandlerStreaming() {
    HttpServletResponse response = handlerResponse;
    try {
      return response != null
          && !Thread.currentThread().equals(filterThread)
          && response.isCommitted()
          && !response.containsHeader(HttpHeaders.CONTENT_LENGTH);
    } catch (RuntimeException e) {
      // A task can outlive its request. The container decides what a recycled response throws.
      return false;
    }
  }
}
