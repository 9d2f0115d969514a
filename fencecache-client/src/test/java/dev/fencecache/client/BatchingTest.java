package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchingTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();
  private Duration idleLatency;

  @BeforeEach
  void measureIdleLatency() {
    cluster.awaitResult(startCommit());
    idleLatency = cluster.measureLatency(startCommit());
  }

  @Test
  void doesNotDelayCommitWhileFewAreInProgress() {
    var slowCommits = startSlowCommits(4);

    assertThat(cluster.measureLatency(startCommit())).isEqualTo(idleLatency);
    assertThat(slowCommits).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void delaysCommitByAtMostOneMillisecondWhileManyAreInProgress() {
    var slowCommits = startSlowCommits(200);

    assertThat(cluster.measureLatency(startCommit()).minus(idleLatency))
        .isPositive()
        .isLessThanOrEqualTo(Duration.ofMillis(1));
    assertThat(slowCommits).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void stopsPollingWhenCommitsStopArriving() {
    var slowCommits = startSlowCommits(200);
    cluster.network.runFor(Duration.ofNanos(2_500_000));

    assertThat(cluster.measureLatency(startCommit())).isEqualTo(idleLatency);
    assertThat(slowCommits).noneMatch(CompletableFuture::isDone);
  }

  private CompletableFuture<CommitResult> startCommit() {
    return client.commitValueAsync("a", new byte[] {1});
  }

  private List<CompletableFuture<CommitResult>> startSlowCommits(int count) {
    int expectedRecordCount = cluster.database.outbox.size() + count;
    cluster.getPrimary().replyDelay = Duration.ofMillis(50);
    var futures = Stream.generate(this::startCommit).limit(count).toList();
    cluster.network.runUntil(
        () -> cluster.database.outbox.size() == expectedRecordCount, Duration.ofSeconds(1));
    cluster.getPrimary().replyDelay = Duration.ZERO;
    return futures;
  }
}
