package dev.fencecache.client;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.exception.FenceCacheException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result or the error for one key of {@link Session#getAll}. Immutable. */
public final class KeyResult {
  private final ReadOutcome outcome;

  KeyResult(ReadOutcome outcome) {
    this.outcome = outcome;
  }

  /**
   * Returns the key's result.
   *
   * @throws FenceCacheException the key's error, if it has one
   */
  public ReadResult getResult() {
    FreshAnswer answer = outcome.freshAnswer();
    if (answer == null) {
      FenceCacheException error = Objects.requireNonNull(outcome.error());
      error.fillInStackTrace();
      throw error;
    }
    return new ReadResult(answer);
  }

  /** Returns why the key has no result, or null if it has one. */
  public @Nullable FenceCacheException getError() {
    return outcome.error();
  }

  @Override
  public String toString() {
    return String.valueOf(outcome.answer() == null ? getError() : getResult());
  }
}
