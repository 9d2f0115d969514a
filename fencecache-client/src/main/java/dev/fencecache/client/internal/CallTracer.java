package dev.fencecache.client.internal;

import java.util.concurrent.CompletableFuture;

/** Receives, on the caller's thread, each call of a client that was not answered at once. */
public interface CallTracer {
  void traceCall(String operationName, CompletableFuture<?> result);
}
