package dev.fencecache.spring;

import jakarta.servlet.http.HttpServletRequest;
import java.util.Collections;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.springframework.http.HttpHeaders;

/**
 * Limits the markers that concurrent requests of one user add. Such requests have the same cookies,
 * so none of them shows the others' markers. Confusing two users only costs them probes.
 * Thread-safe.
 */
final class MarkerLimiter {
  private static final int MAX_MARKER_COUNT = 8;

  private record Usage(int requestHash, long startNanos, int markerCount) {}

  private final AtomicReferenceArray<Usage> usages = new AtomicReferenceArray<>(16_384);

  static int hashRequest(HttpServletRequest request) {
    return Objects.hash(
        Collections.list(request.getHeaders(HttpHeaders.COOKIE)), hashSender(request));
  }

  static int hashSender(HttpServletRequest request) {
    return Objects.hash(
        request.getHeader(HttpHeaders.USER_AGENT),
        request.getHeader("X-Forwarded-For"),
        request.getRemoteAddr());
  }

  /** Returns whether the response to a request with this {@link #hashRequest} may add a marker. */
  boolean tryAcquire(int requestHash) {
    long nowNanos = System.nanoTime();
    Usage updated =
        usages.updateAndGet(
            Math.floorMod(requestHash, usages.length()),
            usage ->
                usage != null
                        && usage.requestHash() == requestHash
                        && nowNanos - usage.startNanos() < UserSession.RECENT_COMMIT_AGE.toNanos()
                    ? new Usage(requestHash, usage.startNanos(), usage.markerCount() + 1)
                    : new Usage(requestHash, nowNanos, 1));
    return updated.markerCount() <= MAX_MARKER_COUNT;
  }
}
