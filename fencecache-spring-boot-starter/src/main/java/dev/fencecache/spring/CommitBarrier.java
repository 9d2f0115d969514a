package dev.fencecache.spring;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import jakarta.servlet.http.HttpServletResponse;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;

/**
 * Delays the end of a response that follows a commit or a read that its cookies do not cover, until
 * the staleness bound makes every read reflect that version. Thread-safe.
 */
final class CommitBarrier {
  private final LongSupplier clock;
  private final Runnable delayListener;
  private final AtomicLong maxBodyByteCount = new AtomicLong();
  private volatile @Nullable HttpServletResponse response;
  private volatile boolean handlerRunning;
  private volatile @Nullable Thread filterThread;
  private volatile long cookieExpiryNanos;
  private volatile long deadlineNanos;

  // Becomes deadlineNanos with the next output, which can show the version to the user.
  private volatile long pendingDeadlineNanos;

  CommitBarrier(LongSupplier clock, Runnable delayListener) {
    this.clock = clock;
    this.delayListener = delayListener;
    cookieExpiryNanos = clock.getAsLong();
    deadlineNanos = cookieExpiryNanos;
    pendingDeadlineNanos = cookieExpiryNanos;
  }

  /** Records that the user's reads observe all commits for {@code maxAge} from now. */
  void recordCookie(Duration maxAge) {
    cookieExpiryNanos = clock.getAsLong() + maxAge.toNanos();
  }

  synchronized void setResponse(HttpServletResponse response) {
    this.response = response;
    // A response appears committed from sendError() until its error dispatch, which sets cookies.
    if (!response.isCommitted()) {
      pendingDeadlineNanos = deadlineNanos;
    }
  }

  void recordHandlerStart() {
    handlerRunning = true;
    filterThread = null;
  }

  /** The handler continues on other threads, and the calling thread returns to the filters. */
  void recordAsyncStart() {
    filterThread = Thread.currentThread();
  }

  /** Later commits, such as those of an access log, count only if output follows them. */
  void recordHandlerEnd() {
    handlerRunning = false;
  }

  void recordCommit() {
    recordAccess();
    // A response of known length ends with its last byte, so only prepareOutput can delay it.
    if (handlerRunning
        && testResponse(target -> !target.containsHeader(HttpHeaders.CONTENT_LENGTH))) {
      applyPendingDeadline();
    }
  }

  /** Records that the request may just have read or written a new version. */
  synchronized void recordAccess() {
    long visibleAtNanos = clock.getAsLong() + ReadRequirement.MAX_STALENESS_NANOS;
    if (visibleAtNanos - cookieExpiryNanos > 0
        && !Thread.currentThread().equals(filterThread)
        && testResponse(HttpServletResponse::isCommitted)) {
      pendingDeadlineNanos = visibleAtNanos;
    }
  }

  /** Precedes a write of at most {@code maxByteCount} bytes, and blocks if it can end the body. */
  void prepareOutput(long maxByteCount) throws InterruptedIOException {
    applyPendingDeadline();
    maxBodyByteCount.addAndGet(maxByteCount);
    if (computeDelayNanos() > 0 && testResponse(this::mayReachContentLength)) {
      awaitVisibility();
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

  private synchronized void applyPendingDeadline() {
    if (deadlineNanos != pendingDeadlineNanos) {
      deadlineNanos = pendingDeadlineNanos;
      delayListener.run();
    }
  }

  private boolean mayReachContentLength(HttpServletResponse target) {
    String length = target.getHeader(HttpHeaders.CONTENT_LENGTH);
    return length != null && maxBodyByteCount.get() >= Long.parseLong(length);
  }

  private boolean testResponse(Predicate<HttpServletResponse> condition) {
    HttpServletResponse target = response;
    try {
      return target != null && condition.test(target);
    } catch (RuntimeException e) {
      // A task can outlive its request. The container decides what a recycled response throws.
      return false;
    }
  }
}
