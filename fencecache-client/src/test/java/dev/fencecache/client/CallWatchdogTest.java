package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CallWatchdogTest {
  private static final int CALL_COUNT = 20;

  @Test
  void failsAllOverdueCallsInOneCheckAlthoughTheirDependentActionsBlock()
      throws InterruptedException {
    var watchdog = new CallWatchdog(Thread.currentThread());
    var release = new CompletableFuture<Void>();
    var failures = new CountDownLatch(CALL_COUNT);
    // Blocks the check that fails it, so that no later check can fail the other calls.
    var lastCall =
        new ClientFuture<Void>(/* guard= */ null) {
          @Override
          public boolean isDone() {
            if (overdue) {
              release.join();
            }
            return super.isDone();
          }
        };
    try {
      for (int index = 0; index < CALL_COUNT; index++) {
        var call = new ClientFuture<Void>(/* guard= */ null);
        var unused =
            call.whenComplete(
                (result, error) -> {
                  failures.countDown();
                  release.join();
                });
        watchdog.addCall(call, /* timeoutNanos= */ 0, /* requestId= */ null);
      }
      watchdog.addCall(lastCall, /* timeoutNanos= */ 0, /* requestId= */ null);

      assertThat(failures.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      release.complete(null);
    }
  }
}
