package dev.fencecache.gateway.shared;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.List;
import java.util.function.Predicate;

/** Passes on the answers of {@code keys}, in order, until one is not settled. */
final class SettledAnswerFilter implements Predicate<Answer> {
  private final FloorPublisher publisher;
  private final List<Key> keys;
  private final Predicate<Answer> consumer;
  int passedCount;

  SettledAnswerFilter(FloorPublisher publisher, List<Key> keys, Predicate<Answer> consumer) {
    this.publisher = publisher;
    this.keys = keys;
    this.consumer = consumer;
  }

  @Override
  public boolean test(Answer answer) {
    if (!publisher.trySettle(keys.get(passedCount).getHash(), answer.validFrom())) {
      return false;
    }
    passedCount++;
    return consumer.test(answer);
  }
}
