package dev.fencecache.client;

import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.view.ViewOutcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result or the error for one key of {@link Session#getAll}. Immutable. */
public final class KeyResult {
  private final @Nullable ReadResult result;
  private final @Nullable FenceCacheException error;

  KeyResult(ReadOutcome outcome) {
    this.result = outcome.freshAnswer() == null ? null : new ReadResult(outcome.freshAnswer());
    this.error = outcome.error();
  }

  KeyResult(ViewOutcome outcome) {
    this.result = outcome.view() == null ? null : new ReadResult(outcome.view());
    this.error = outcome.error();
  }

  /**
   * Returns the key's result.
   *
   * @throws FenceCacheException the key's error, if it has one
   */
  public ReadResult getResult() {
    if (result == null) {
      FenceCacheException failure = Objects.requireNonNull(getError());
      failure.fillInStackTrace();
      throw failure;
    }
    return result;
  }

  /** Returns why the key has no result, or null if it has one. */
  public @Nullable FenceCacheException getError() {
    return error;
  }

  @Override
  public String toString() {
    return String.valueOf(result == null ? error : result);
  }
}
