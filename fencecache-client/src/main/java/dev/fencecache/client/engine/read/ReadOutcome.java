package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Answer;
import org.jspecify.annotations.Nullable;

/** Either an answer or an error. */
public record ReadOutcome(@Nullable FreshAnswer freshAnswer, @Nullable FenceCacheException error) {
  public @Nullable Answer answer() {
    return freshAnswer == null ? null : freshAnswer.getAnswer();
  }
}
