package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.mock.web.MockHttpServletResponse;

class CommitBarrierTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final CommitBarrier barrier = new CommitBarrier(nowNanos::get, () -> {});
  private final MockHttpServletResponse response = new MockHttpServletResponse();

  @BeforeEach
  void sendHeadersInHandler() {
    barrier.setResponse(response);
    barrier.recordHandlerStart();
    response.setCommitted(true);
  }

  @Test
  void delaysOnlyForCommitThatIsStillRecentWhenCookieExpires() {
    barrier.recordCookie(Duration.ofSeconds(30));
    nowNanos.set(Duration.ofSeconds(25).toNanos());
    assertThat(computeDelayAfterCommit()).isZero();

    nowNanos.incrementAndGet();
    assertThat(computeDelayAfterCommit()).hasSeconds(5);
  }

  @Test
  void ignoresCommitBeforeHeaders() {
    response.setCommitted(false);
    assertThat(computeDelayAfterCommit()).isZero();
  }

  @Test
  void ignoresCommitAfterHandler() {
    barrier.recordHandlerEnd();
    assertThat(computeDelayAfterCommit()).isZero();
  }

  @Test
  void ignoresCommitOfFilterWhileAsynchronousHandlerRuns() {
    barrier.recordAsyncStart();

    assertThat(computeDelayAfterCommit()).isZero();
    assertThat(
            CompletableFuture.supplyAsync(
                    this::computeDelayAfterCommit, task -> new Thread(task).start())
                .join())
        .hasSeconds(5);
  }

  @Test
  void ignoresCommitIfResponseHasKnownLength() {
    response.setContentLength(1);
    assertThat(computeDelayAfterCommit()).isZero();
  }

  @Test
  void delaysForAccessAfterHandlerOnlyIfOutputFollows() throws InterruptedIOException {
    barrier.recordHandlerEnd();
    barrier.recordAccess();
    assertThat(barrier.computeDelayNanos()).isZero();

    barrier.prepareOutput(1);
    assertThat(Duration.ofNanos(barrier.computeDelayNanos())).hasSeconds(5);
  }

  @Test
  void blocksOnlyOutputThatReachesContentLength() throws InterruptedIOException {
    response.setContentLength(10);
    barrier.recordCommit();
    // With the interrupt flag, a call that would block throws.
    Thread.currentThread().interrupt();
    try {
      barrier.prepareOutput(9);
      assertThatThrownBy(() -> barrier.prepareOutput(1)).isInstanceOf(InterruptedIOException.class);
    } finally {
      Thread.interrupted();
    }
  }

  @Test
  void ignoresCommitBetweenSendErrorAndErrorDispatch() throws InterruptedIOException {
    barrier.recordHandlerEnd();
    barrier.recordCommit();
    response.setCommitted(false);
    barrier.setResponse(response);

    barrier.prepareOutput(1);
    assertThat(barrier.computeDelayNanos()).isZero();
  }

  private Duration computeDelayAfterCommit() {
    barrier.recordCommit();
    return Duration.ofNanos(barrier.computeDelayNanos());
  }
}
