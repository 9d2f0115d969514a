package dev.fencecache.workload.peer;

import dev.fencecache.core.data.Key;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The commands of cache-aside on one kind of server. Confined to the event loop. */
interface CacheProtocol {
  /** What a lookup tells the reader to do. */
  sealed interface Lookup {
    /** Return the cached entry, which is {@code local} if no server was asked for it. */
    record Hit(byte[] entry, boolean local) implements Lookup {}

    /** Read the database, and pass the entry, or null if that failed, to {@code filler}. */
    record Miss(boolean holdsLease, Consumer<byte @Nullable []> filler) implements Lookup {}

    /** Look again shortly, because another reader holds the lease. */
    record Leased() implements Lookup {}
  }

  /** Returns the length of the payload that follows a reply's first line, or {@code NO_PAYLOAD}. */
  int parsePayloadLength(String line);

  CompletableFuture<Lookup> lookUpKey(PipelinedConnection server, Key key);

  CompletableFuture<?> deleteKey(PipelinedConnection server, Key key);
}
