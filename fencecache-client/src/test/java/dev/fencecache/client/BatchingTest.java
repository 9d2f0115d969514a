package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();

  @ParameterizedTest
  @CsvSource({"0, 20, 20", "1, 20, 20", "2, 20, 30", "40, 20, 22", "2, 80, 92"})
  void delaysCommitOnlyWhileSeveralAreInProgress(
      int pendingCount, int replyMillis, int expectedMillis) {
    cluster.getPrimary().replyDelay = Duration.ofSeconds(1);
    IntStream.range(0, pendingCount)
        .mapToObj(index -> client.commitDeleteAsync("b" + index))
        .forEach(future -> assertThat(future).isNotDone());
    cluster.advanceMillis(15);
    cluster.getPrimary().replyDelay = Duration.ofMillis(replyMillis);
    cluster.commitText(client, "a", "first");

    assertThat(cluster.measureLatency(client.commitDeleteAsync("a")).toMillis())
        .isEqualTo(expectedMillis);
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
}
