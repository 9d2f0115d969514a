package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.mock.web.MockHttpServletResponse;

class CommitBarrierTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final CommitBarrier barrier = new CommitBarrier(nowNanos::get);
  private final MockHttpServletResponse response = new MockHttpServletResponse();

  @BeforeEach
  void sendHeadersInHandler() {
    barrier.recordHandlerStart(response);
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

  private Duration computeDelayAfterCommit() {
    barrier.recordCommit();
    return Duration.ofNanos(barrier.computeDelayNanos());
  }
}
