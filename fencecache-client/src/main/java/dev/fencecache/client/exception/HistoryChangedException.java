package dev.fencecache.client.exception;

/**
 * The database was restored, or failed over in a way that can lose commits, since this session last
 * used it. Versions that the session wrote or read may no longer exist. Each session fails once and
 * then continues in the new history, so a retry is safe.
 */
public final class HistoryChangedException extends FenceCacheException {
  public HistoryChangedException(String message) {
    super(message, /* retrySafe= */ true);
  }
}
