package dev.fencecache.client.engine.freshness;

import dev.fencecache.core.data.Answer;

/** Gives a fake client access to the constructor of {@link FreshAnswer}. */
public final class UncheckedAnswers {
  private UncheckedAnswers() {}

  public static FreshAnswer createAnswer(Answer answer, long ageNanos) {
    return new FreshAnswer(answer, ageNanos);
  }
}
