package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.opentelemetry.FenceCacheTracing;
import dev.fencecache.launcher.process.Polling;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClientTracingIT {
  @Test
  void reportsCallsAsChildrenOfTheCallersSpan() {
    var exporter = InMemorySpanExporter.create();
    var provider =
        SdkTracerProvider.builder().addSpanProcessor(SimpleSpanProcessor.create(exporter)).build();
    try (var sdk = OpenTelemetrySdk.builder().setTracerProvider(provider).build();
        var server = InProcessServer.start();
        var client = server.createClient()) {
      FenceCacheTracing.traceCalls(client, sdk);
      Span request = sdk.getTracer("shop").spanBuilder("request").startSpan();

      // A call that ends before its thread runs again has no span.
      try (var _ = request.makeCurrent()) {
        assertThat(
                Polling.waitUntil(
                    Duration.ofSeconds(60),
                    () -> {
                      client.get("product:1", ReadOptions.primary());
                      var conflict =
                          Transaction.builder().putIfVersion("product:1", new byte[1], 7);
                      client.commitAsync(conflict.build()).exceptionally(_ -> null).join();
                      return exporter.getFinishedSpanItems().stream()
                              .map(SpanData::getName)
                              .distinct()
                              .count()
                          == 2;
                    }))
            .isTrue();
      }

      assertThat(exporter.getFinishedSpanItems())
          .allSatisfy(
              span -> {
                assertThat(span.getParentSpanContext()).isEqualTo(request.getSpanContext());
                assertThat(span.getName()).isIn("fencecache get", "fencecache commit");
                assertThat(span.getStatus().getStatusCode())
                    .isEqualTo(
                        span.getName().endsWith("get") ? StatusCode.UNSET : StatusCode.ERROR);
              });
    }
  }
}
