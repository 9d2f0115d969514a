package dev.fencecache.server.origin;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.link.ProbeSource;
import dev.fencecache.core.message.OriginMessage.FenceReply;
import dev.fencecache.core.message.OriginMessage.FenceRequest;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells readers when keys were last written, from the outbox in memory. Confined to the event loop.
 */
final class FenceService {
  private static final double BURST_SECONDS = 0.1;
  private static final RequestError CAPACITY_ERROR =
      new RequestError(
          ErrorCode.OVERLOADED, "the capacity for fences is exhausted", 100, null, null);

  private final Database database;
  private final RequestGate gate;
  private final ProbeSource probeSource;
  private final LongSupplier settingsHashSupplier;
  private final TokenBucket capacity;
  private final Counter keyCounter;

  FenceService(
      NodeContext context,
      Database database,
      RequestGate gate,
      ProbeSource probeSource,
      LongSupplier settingsHashSupplier,
      double keysPerSecond) {
    this.database = database;
    this.gate = gate;
    this.probeSource = probeSource;
    this.settingsHashSupplier = settingsHashSupplier;
    // Commits and probes share the event loop. A reader that is refused waits for the stream.
    capacity = new TokenBucket(context.getClock(), keysPerSecond, keysPerSecond * BURST_SECONDS);
    keyCounter = context.getMetrics().getCounter("fence_reads_total");
  }

  void serveRequest(Connection connection, FenceRequest request) {
    Consumer<RequestError> failureHandler =
        error -> gate.refuseRequest(connection, request.callId(), error);
    RequestError error = gate.checkPrimary();
    if (error != null) {
      failureHandler.accept(error);
    } else if (!connection.isWritable()
        || !capacity.tryAcquire(Math.max(1, request.keys().size()))) {
      failureHandler.accept(CAPACITY_ERROR);
    } else if (request.withProbe()) {
      probeSource.probe(
          Callback.of(
              probe -> sendFences(connection, request, probe, failureHandler), failureHandler));
    } else {
      sendFences(connection, request, null, failureHandler);
    }
  }

  private void sendFences(
      Connection connection,
      FenceRequest request,
      @Nullable LogPosition probe,
      Consumer<RequestError> failureHandler) {
    keyCounter.add(request.keys().size());
    database.readFences(
        request.keys(),
        Math.max(0, request.after()),
        Callback.of(
            fences ->
                connection.send(
                    new FenceReply(
                        request.callId(), fences, probe, settingsHashSupplier.getAsLong())),
            failureHandler));
  }
}
