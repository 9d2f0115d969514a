package dev.fencecache.transport;

import dev.fencecache.core.metrics.Metrics;
import io.netty.handler.ssl.NotSslRecordException;
import java.time.Duration;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the transport's errors. Thread-safe. */
final class ErrorReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyRuntime.class);
  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Metrics metrics;
  private volatile long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

  ErrorReporter(Metrics metrics) {
    this.metrics = metrics;
  }

  /** Returns a description of {@code error} if TLS caused it, or else null. */
  static @Nullable String describeTlsFailure(Throwable error) {
    Throwable cause = error instanceof SSLException ? error : error.getCause();
    if (cause instanceof NotSslRecordException) {
      // Its message can quote the peer's bytes, and so its credential.
      return "the peer does not use TLS";
    }
    // The native engine's own message does not say why a certificate was refused.
    return cause instanceof SSLException
        ? "TLS failed: " + Objects.requireNonNullElse(cause.getCause(), cause).getMessage()
        : null;
  }

  void reportDroppedConnection(String reason, @Nullable Object peer, String detail) {
    metrics.getCounter("dropped_connections_total", "reason", reason).increment();
    if (System.nanoTime() - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = System.nanoTime();
      LOGGER.warn(
          "Closed the connection with peer={}: {}", peer, detail.replaceAll("\\p{Cntrl}", "?"));
    }
  }

  void reportInternalError(Throwable error) {
    metrics.getCounter("internal_errors_total").increment();
    LOGGER.error("Uncaught exception on the event loop", error);
  }
}
