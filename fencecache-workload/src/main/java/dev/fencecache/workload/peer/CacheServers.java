package dev.fencecache.workload.peer;

import dev.fencecache.core.data.Key;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A client process's connections to the cache servers of a peer system. Futures never fail. */
interface CacheServers {
  /** Returns the executor on which lookups must start. Deletes start on the event loop. */
  Executor getExecutor();

  CompletableFuture<CacheProtocol.Lookup> lookUpKey(int serverIndex, Key key);

  CompletableFuture<?> deleteKey(int serverIndex, Key key);
}
