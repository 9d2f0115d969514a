package dev.fencecache.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Adapts Netty to running inside an application that can be unloaded. */
final class NettyDefaults {
  private NettyDefaults() {}

  /**
   * Sets system properties, before the first use of Netty. In the client's jar their names are
   * relocated with Netty, so they do not reach an application's own copy.
   */
  static void applyDefaults() {
    // Netty's listener in the flight recorder would keep the class loader of a closed client alive.
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
    // The leak detector records a stack trace for every 128th buffer.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
  }

  /**
   * Returns false if the system class loader has another copy of this Netty. Unloading this copy's
   * native libraries would unregister the native methods of that one.
   */
  static boolean mayLoadNativeLibraries() {
    return ClassLoader.getSystemClassLoader().equals(Channel.class.getClassLoader())
        || ClassLoader.getSystemResource(Channel.class.getName().replace('.', '/') + ".class")
            == null;
  }

  /**
   * Runs {@code factory} on a new thread, and returns its result or throws its exception.
   *
   * <p>No thread of the application may construct Netty's objects. Their static initializers leave
   * thread-locals, which keep the class loader reachable for as long as the thread lives. A thread
   * that has used the native TLS library also crashes if it exits after that was unloaded.
   */
  static <T> T callOnNewThread(Supplier<T> factory) {
    Executor newThread =
        task -> new DefaultThreadFactory("fencecache-setup").newThread(task).start();
    try {
      return CompletableFuture.supplyAsync(factory, newThread).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
