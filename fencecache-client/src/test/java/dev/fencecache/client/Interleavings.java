package dev.fencecache.client;

import org.jetbrains.lincheck.Lincheck;

/** Runs two actions under the thread schedules that Lincheck's model checker chooses. */
public final class Interleavings {
  private static final int SCHEDULE_COUNT = 1000;

  /**
   * Lincheck switches threads only at objects that it has seen escape, which a lambda capture does
   * not show.
   */
  static volatile Object sharedState;

  private Interleavings() {}

  /** Repeats {@code scenario}, which creates its own state and calls {@link #runInParallel}. */
  public static void checkScenario(Runnable scenario) {
    Lincheck.runConcurrentTest(SCHEDULE_COUNT, scenario);
  }

  public static void runInParallel(Object state, Runnable first, Runnable second) {
    sharedState = state;
    var thread = new Thread(second);
    thread.start();
    first.run();
    try {
      thread.join();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Asserts without a library, whose code the model checker would explore too. */
  public static void requireCondition(boolean condition, String description) {
    if (!condition) {
      throw new AssertionError(description);
    }
  }
}
