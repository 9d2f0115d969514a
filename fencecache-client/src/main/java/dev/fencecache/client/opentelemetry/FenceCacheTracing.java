package dev.fencecache.client.opentelemetry;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.internal.ClientInternals;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reports a client's calls as OpenTelemetry spans, which hold no key or value. A read that the
 * caller's own thread answers has none. The application supplies {@code opentelemetry-api}.
 */
public final class FenceCacheTracing {
  private FenceCacheTracing() {}

  /** From now on, each call is a child of its caller's current span. */
  public static void traceCalls(FenceCacheClient client, OpenTelemetry openTelemetry) {
    Tracer tracer = openTelemetry.getTracer("dev.fencecache");
    ClientInternals.setTracer(client, (name, result) -> startSpan(tracer, name, result));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller receives the failure.
  private static void startSpan(Tracer tracer, String operationName, CompletableFuture<?> result) {
    Span span =
        tracer
            .spanBuilder("fencecache " + operationName)
            .setSpanKind(SpanKind.CLIENT)
            .setAttribute("db.system.name", "fencecache")
            .setAttribute("db.operation.name", operationName)
            .startSpan();
    if (span.isRecording()) {
      result.whenComplete((value, error) -> endSpan(span, error));
    }
  }

  private static void endSpan(Span span, @Nullable Throwable error) {
    if (error != null) {
      span.setStatus(StatusCode.ERROR).setAttribute("error.type", error.getClass().getName());
    }
    span.end();
  }
}
