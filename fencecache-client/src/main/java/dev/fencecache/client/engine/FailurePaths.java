package dev.fencecache.client.engine;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import java.lang.invoke.MethodHandles;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.StampedLock;

/**
 * Loads the classes that only failures need. Loading one later stalls the event loop, and can make
 * the JVM discard the compiled read path, in every client at once and just when reads are retried.
 */
final class FailurePaths {
  private static final List<Class<?>> NEST_HOSTS =
      List.of(
          BypassReads.class,
          CacheMessage.class,
          CommitOutcomeUnknownException.class,
          ControlMessage.class,
          Errors.class,
          FencePoller.class,
          FreshnessUnprovenException.class,
          NearCacheFeed.class,
          NearCacheRefresher.class,
          NearStream.class,
          OriginRead.class,
          OverloadedException.class,
          PeerHealth.class,
          ReadOperation.class,
          Revalidator.class,
          SubmissionQueue.class,
          UnavailableException.class);

  private FailurePaths() {}

  static void initializeClasses() {
    runContentionPaths();
    // The exit of a thread loads this iterator.
    new IdentityHashMap<>().keySet().forEach(key -> {});
    for (Class<?> host : NEST_HOSTS) {
      for (Class<?> member : host.getNestMembers()) {
        try {
          MethodHandles.lookup().ensureInitialized(member);
        } catch (IllegalAccessException e) {
          throw new IllegalStateException("class=" + member.getName() + " is not accessible", e);
        }
      }
    }
  }

  /** The JDK loads classes when threads first contend for a session's lock or for a counter. */
  private static void runContentionPaths() {
    var lock = new StampedLock();
    long stamp = lock.writeLock();
    try {
      // The lock is not reentrant, so both calls queue and time out.
      lock.tryReadLock(1, TimeUnit.NANOSECONDS);
      lock.tryWriteLock(1, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      lock.unlockWrite(stamp);
    }
    new ContendedCounter().accumulator.accumulate(2);
  }

  /** Makes an update conflict with a nested one. A {@code LongAdder} resolves conflicts alike. */
  private static final class ContendedCounter {
    private final LongAccumulator accumulator = new LongAccumulator(this::addAmount, 0);

    private long addAmount(long count, long amount) {
      if (amount > 1) {
        accumulator.accumulate(1);
      }
      return count + amount;
    }
  }
}
