package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
  void startsNewReadsBetweenTheRepliesOfALargeBatch() {
    FakeNode owner = cluster.getOwner("a", 0);
    List<String> keys =
        IntStream.range(0, 2000)
            .mapToObj(index -> "row:" + index)
            .filter(key -> cluster.getOwner(key, 0).equals(owner))
            .limit(128)
            .toList();
    keys.forEach(key -> cluster.readText(client, key));
    cluster.advanceMillis(100);
    var completions = new ArrayList<String>();
    // A read of another history fails as soon as it starts.
    var requirement =
        new ReadRequirement(ReadRequirement.MAX_STALENESS_NANOS, false, 0, new LogPosition(-7, 1));
    ClientEngine engine = client.getEngine();

    var futures =
        keys.stream()
            .map(
                key ->
                    client
                        .getAsync(key)
                        .thenRun(
                            () -> {
                              completions.add("reply");
                              engine.readAll(
                                  engine.openSession(),
                                  List.of(Key.of(key)),
                                  requirement,
                                  outcomes -> completions.add("start"));
                            }))
            .toList();
    futures.forEach(cluster::awaitResult);

    assertThat(completions.indexOf("start")).isBetween(32, 40);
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
