package dev.fencecache.client;

import dev.fencecache.client.exception.HistoryChangedException;
import java.util.concurrent.CompletionException;

/**
 * Carries a history error through futures, and acknowledges it when its cause or message is read.
 *
 * <p>The client cannot intercept a wait for another future, such as that of {@code allOf}. Futures
 * pass on a {@link CompletionException} without calling it, so only a receiver reads this one.
 */
final class PendingHistoryException extends CompletionException {
  final HistoryChangedException error;

  PendingHistoryException(HistoryChangedException error) {
    super(error);
    this.error = error;
  }

  @Override
  public synchronized Throwable getCause() {
    error.acknowledgeReceipt();
    return error;
  }

  @Override
  public String getMessage() {
    return getCause().toString();
  }
}
