package dev.fencecache.launcher.process;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions in other processes. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      sleep(INTERVAL);
    }
    return true;
  }

  /** Sleeps, and throws {@link IllegalStateException} if the thread is interrupted. */
  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(
          "thread=" + Thread.currentThread().getName() + " was interrupted", e);
    }
  }
}
