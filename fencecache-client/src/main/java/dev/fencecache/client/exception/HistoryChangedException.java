package dev.fencecache.client.exception;

import org.jspecify.annotations.Nullable;

/**
 * The database was restored, or failed over in a way that can lose commits, since this session last
 * used it. Versions that the session wrote or read may no longer exist. The session's calls fail
 * until a caller has received this error. It then continues in the new history, so a retry is safe.
 */
public final class HistoryChangedException extends FenceCacheException {
  private final transient @Nullable Runnable acknowledgement;

  public HistoryChangedException(String message) {
    this(message, null);
  }

  /** {@code acknowledgement} moves the session to the new history, and must be idempotent. */
  public HistoryChangedException(String message, @Nullable Runnable acknowledgement) {
    super(message, /* retrySafe= */ true);
    this.acknowledgement = acknowledgement;
  }

  /** Lets the session continue. The client calls this when a caller receives the error. */
  public void acknowledgeReceipt() {
    if (acknowledgement != null) {
      acknowledgement.run();
    }
  }
}
