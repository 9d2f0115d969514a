package dev.fencecache.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Resolves host names. The system's resolver blocks, so each name has a thread of its own while it
 * is being resolved, and a slow name delays no other. Thread-safe.
 */
final class NameResolver {
  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final Map<String, CompletableFuture<InetAddress>> pendingByHost =
      new ConcurrentHashMap<>();
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          5,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("fencecache-resolver", true),
          new ThreadPoolExecutor.DiscardPolicy());

  NameResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  /** After {@link #close}, the result for a name never completes. */
  CompletableFuture<InetAddress> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null
        ? CompletableFuture.completedFuture(literal)
        : pendingByHost.computeIfAbsent(
            host, name -> CompletableFuture.supplyAsync(() -> runLookup(name), executor));
  }

  void close() {
    executor.shutdownNow();
  }

  private InetAddress runLookup(String host) {
    try {
      return lookup.findAddress(host);
    } catch (UnknownHostException e) {
      throw new CompletionException(e);
    } finally {
      pendingByHost.remove(host);
    }
  }
}
