package dev.fencecache.client.exception;

/**
 * The database was restored, or failed over in a way that can lose commits, since this session last
 * used it. Versions that the session wrote or read may no longer exist. The session's calls fail
 * until {@code Session.acknowledgeHistoryChange()} is called.
 */
public final class HistoryChangedException extends FenceCacheException {
  /** Creates the error of a session that already continues in the new history. */
  public HistoryChangedException(String message) {
    this(message, /* retrySafe= */ true);
  }

  /** {@code retrySafe} is false while the session awaits an acknowledgement. */
  public HistoryChangedException(String message, boolean retrySafe) {
    super(message, retrySafe);
  }
}
