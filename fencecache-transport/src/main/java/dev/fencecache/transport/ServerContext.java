package dev.fencecache.transport;

import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.net.InetSocketAddress;
import java.util.function.Supplier;

/** A {@link NodeContext} with the blocking calls that start a server from another thread. */
public interface ServerContext extends NodeContext {
  /** Serves the cluster protocol and returns the bound address. Call it off the event loop. */
  InetSocketAddress listen(InetSocketAddress address, ConnectionHandler handler);

  /** Runs {@code supplier} on the event loop and waits for its result or exception. Thread-safe. */
  <T> T call(Supplier<T> supplier);
}
