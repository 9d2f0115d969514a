package dev.fencecache.simulator;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded random choices. */
final class Choices {
  private final SplittableRandom random;

  Choices(SplittableRandom random) {
    this.random = random;
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  int chooseInt(int... values) {
    return values[random.nextInt(values.length)];
  }

  /** Returns a value from {@code min} to {@code max} inclusive. */
  int chooseBetween(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  Duration chooseMillis(int... values) {
    return Duration.ofMillis(chooseInt(values));
  }

  /** Returns true {@code percent} times in a hundred. */
  boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Returns the time until the next event of a Poisson process. */
  long drawIntervalNanos(double eventsPerSecond) {
    return (long) (random.nextExponential() / eventsPerSecond * 1e9);
  }
}
