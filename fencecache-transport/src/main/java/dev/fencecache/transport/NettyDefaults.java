package dev.fencecache.transport;

import io.netty.channel.Channel;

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
}
