package dev.fencecache.postgres;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read that has no answer yet.
 *
 * @param isRetry whether an earlier query has found the catalog or the history outdated
 * @param hasMetLock whether an earlier query has failed on a lock, so that the next must wait
 */
record PendingRead(
    List<Key> keys,
    boolean isPrimary,
    boolean isBackground,
    boolean isRetry,
    boolean hasMetLock,
    long arrivalNanos,
    Callback<List<@Nullable Answer>> callback) {
  PendingRead withMetLock() {
    return new PendingRead(
        keys, isPrimary, isBackground, isRetry, /* hasMetLock= */ true, arrivalNanos, callback);
  }

  void fail(ErrorCode code, String detail) {
    callback.onFailure(RequestError.of(code, detail));
  }

  void failOrDecline(ErrorCode code, String detail) {
    failOrDecline(RequestError.of(code, detail));
  }

  void failOrDecline(RequestError error) {
    if (isPrimary) {
      callback.onFailure(error);
    } else {
      decline();
    }
  }

  /** Sends the reader of a standby to the primary. */
  void decline() {
    callback.onSuccess(Collections.nCopies(keys.size(), null));
  }
}
