package dev.fencecache.client.engine;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import java.lang.invoke.MethodHandles;
import java.util.List;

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

  /** Mostly those that the JDK loads when threads first contend for a session or a counter. */
  private static final List<String> JDK_CLASS_NAMES =
      List.of(
          "java.util.IdentityHashMap$KeyIterator",
          "java.util.concurrent.atomic.Striped64$Cell",
          "java.util.concurrent.locks.StampedLock$ReaderNode",
          "java.util.concurrent.locks.StampedLock$WriterNode");

  private FailurePaths() {}

  static void initializeClasses() {
    for (String name : JDK_CLASS_NAMES) {
      try {
        Class.forName(name);
      } catch (ClassNotFoundException e) {
        // This JDK lacks the class, and so never loads it.
      }
    }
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
}
