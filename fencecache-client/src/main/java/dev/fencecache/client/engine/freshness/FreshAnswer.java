package dev.fencecache.client.engine.freshness;

import dev.fencecache.core.data.Answer;

/** An answer that has passed {@link FreshnessRule}, which alone constructs one. Immutable. */
public final class FreshAnswer {
  private final Answer answer;
  private final long ageNanos;

  FreshAnswer(Answer answer, long ageNanos) {
    this.answer = answer;
    this.ageNanos = ageNanos;
  }

  /** Returns the row's state. Its value is shared and must not be modified. */
  public Answer getAnswer() {
    return answer;
  }

  /** Returns the proven age: the answer reflects every write committed longer ago than this. */
  public long getAgeNanos() {
    return ageNanos;
  }
}
