package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.CacheMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each test has "a" in the near cache when the relay stalls, under 1,000 other writes a second. */
class FencePollingTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient(FenceCacheClient.builder());
  private final FakeNode relay = cluster.getNode("relay-1");

  @Test
  void keepsUnwrittenEntryThroughBacklogAndThenPollsRarely() {
    startBacklog(4000);

    cluster.advanceMillis(8000);
    assertThat(client.getAsync("a").getNow(null).getAge()).isLessThan(Duration.ofMillis(250));
    relay.maxPosition = Long.MAX_VALUE;
    cluster.advanceMillis(1000);
    int backlogPollCount = countPolls();
    cluster.advanceMillis(6000);

    assertThat(client.getAsync("a")).isCompleted();
    assertThat(backlogPollCount).isGreaterThan(400);
    assertThat(countPolls() - backlogPollCount).isLessThanOrEqualTo(15);
  }

  @Test
  void showsAnotherWritersCommitWithin200Milliseconds() {
    FenceCacheClient writer = cluster.startClient();
    startBacklog(4000);
    cluster.advanceMillis(1000);

    cluster.commitText(writer, "a", "new");
    cluster.advanceMillis(200);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void doesNotExtendEntryWhoseSlotWasDeclined() {
    startBacklog(4000);
    cluster.getOwner("a", 0).answersPolls = false;
    cluster.database.putRow("a", "new");

    cluster.advanceMillis(8000);
    relay.maxPosition = Long.MAX_VALUE;
    cluster.advanceMillis(1000);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void pollsSecondCopyAfterOwnerIsKilled() {
    startBacklog(4000);
    cluster.advanceMillis(1000);

    cluster.getOwner("a", 0).process.kill();
    cluster.advanceMillis(6000);

    assertThat(client.getAsync("a")).isCompleted();
  }

  @Test
  void keepsPolledEntryAfterBacklogInWhichOtherSlotsWereDeclined() {
    startBacklog(4000);
    cluster.getOwner("a", 4).answersPolls = false;
    cluster.advanceMillis(8000);

    relay.maxPosition = Long.MAX_VALUE;
    cluster.advanceMillis(6000);

    assertThat(client.getAsync("a")).isCompleted();
  }

  @Test
  void doesNotExtendAnswerThatPrecedesASkippedWrite() {
    startBacklog(4000);
    cluster.database.putRow("b", "old");
    cluster.getOwner("b", 0).answersPolls = false;
    cluster.advanceMillis(5000);
    cluster.readText(cluster.startClient(), "b");
    cluster.advanceMillis(50);
    cluster.database.putRow("b", "new");
    cluster.advanceMillis(500);
    relay.maxPosition = Long.MAX_VALUE;
    cluster.advanceMillis(1000);

    // The node's entry is from before the write, but still meets the staleness floor.
    assertThat(cluster.readText(client.openSession(), "b")).isEqualTo("old");
    cluster.advanceMillis(4000);

    assertThat(cluster.readText(client, "b")).isEqualTo("new");
  }

  @Test
  void doesNotPollWhenPollsWouldCostMoreThanItsReads() {
    startBacklog(1000);

    cluster.advanceMillis(3000);

    assertThat(countPolls()).isZero();
  }

  private int countPolls() {
    return cluster.listReceived(CacheMessage.RecentFencesRequest.class).size();
  }

  private void startBacklog(int readsPerSecond) {
    cluster.listNodes(Role.CACHE).forEach(node -> node.answersPolls = true);
    cluster.database.putRow("a", "old");
    var futures = new ArrayList<CompletableFuture<ReadResult>>();
    cluster
        .network
        .findProcess("client-1")
        .scheduleRepeating(
            1_000_000_000 / readsPerSecond, () -> futures.add(client.getAsync("steady")));
    relay.process.scheduleRepeating(1_000_000, () -> cluster.database.putRow("other", "value"));
    cluster.advanceMillis(1600);
    cluster.readText(client, "a");
    relay.maxPosition = cluster.database.position;
  }
}
