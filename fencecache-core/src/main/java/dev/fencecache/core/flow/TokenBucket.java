package dev.fencecache.core.flow;

import dev.fencecache.core.runtime.Clock;

/** A rate limiter that starts full. Not thread-safe. */
public final class TokenBucket {
  private final Clock clock;
  private final double tokensPerNano;
  private final double capacity;
  private double tokenCount;
  private long refilledAtNanos;

  public TokenBucket(Clock clock, double tokensPerSecond, double capacity) {
    this.clock = clock;
    this.tokensPerNano = tokensPerSecond / 1e9;
    this.capacity = capacity;
    this.tokenCount = capacity;
    this.refilledAtNanos = clock.readNanos();
  }

  /** Returns the number of tokens available now. */
  public double getAvailableTokens() {
    long nowNanos = clock.readNanos();
    tokenCount =
        Math.min(capacity, tokenCount + (double) (nowNanos - refilledAtNanos) * tokensPerNano);
    refilledAtNanos = nowNanos;
    return tokenCount;
  }

  /** Takes {@code count} tokens if all of them are available. */
  public boolean tryAcquire(double count) {
    if (getAvailableTokens() < count) {
      return false;
    }
    tokenCount -= count;
    return true;
  }

  /** Returns the time until {@code count} tokens have accumulated, ignoring the capacity. */
  public long computeWaitNanos(double count) {
    return (long) Math.ceil(Math.max(0, count - getAvailableTokens()) / tokensPerNano);
  }
}
