package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.OriginMessage.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The origins refuse the reads of one slow or locked view, whose prefix is "card:". */
class TableRefusalTest {
  private static final RequestError LOCK_ERROR =
      new RequestError(ErrorCode.UNAVAILABLE, "view=card is locked", 250, null, null);

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void limitsNoOtherReadAfterOverloadWithoutDelay() {
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.process.kill());
    FenceCacheClient client = cluster.startClient();
    refuseView(Role.PRIMARY_GROUP, RequestError.of(ErrorCode.OVERLOADED, "view=card is slow"));
    assertThat(cluster.awaitFailure(client.getAsync("card:1")))
        .isInstanceOf(OverloadedException.class);
    cluster.getNode(cluster.primaryId).replyDelay = Duration.ofMillis(5);

    assertThat(cluster.awaitResult(client.getAllAsync(listKeys("product:", 100))))
        .allMatch(result -> result.getError() == null);
  }

  @Test
  void asksAnotherReplicaAfterOverloadWithoutDelay() {
    FenceCacheClient client = cluster.startClient();
    refuseView(Role.REPLICA, RequestError.of(ErrorCode.OVERLOADED, "view=card is slow"));
    cluster.listNodes(Role.REPLICA).get(0).refusalPolicy = message -> null;
    refuseView(Role.PRIMARY_GROUP, LOCK_ERROR);

    assertThat(cluster.awaitResult(client.getAllAsync(listKeys("card:", 20))))
        .allMatch(result -> result.getError() == null);
    assertThat(cluster.getNode(cluster.primaryId).listReceived(ReadRequest.class))
        .noneMatch(request -> request.keys().get(0).toString().startsWith("card:"));
  }

  @Test
  void awaitsLockOnPrimaryAlthoughReplicasAreOverloaded() {
    FenceCacheClient client = cluster.startClient();
    refuseView(Role.REPLICA, new RequestError(ErrorCode.OVERLOADED, "slow", 25, null, null));
    refuseView(Role.PRIMARY_GROUP, LOCK_ERROR);

    var future = client.getAsync("card:1");
    cluster.advanceMillis(1000);
    assertThat(future).isNotDone();

    cluster.getNode(cluster.primaryId).refusalPolicy = message -> null;
    assertThat(cluster.awaitResult(future).isPresent()).isFalse();
  }

  @Test
  void leavesHalfOfPendingReadCountToOtherTables() {
    FenceCacheClient client =
        cluster.startClient(FenceCacheClient.builder().maxPendingReadCount(100));
    refuseView(Role.REPLICA, LOCK_ERROR);
    refuseView(Role.PRIMARY_GROUP, LOCK_ERROR);

    var futures = listKeys("card:", 100).stream().map(client::getAsync).toList();
    cluster.advanceMillis(1000);

    assertThat(futures).filteredOn(future -> !future.isDone()).hasSize(50);
    assertThat(cluster.awaitResult(client.getAllAsync(listKeys("product:", 50))))
        .allMatch(result -> result.getError() == null);
  }

  @Test
  void awaitsLockWhileOtherReadsUseOverHalfOfPendingReadCount() {
    FenceCacheClient client =
        cluster.startClient(FenceCacheClient.builder().maxPendingReadCount(100));
    refuseView(Role.REPLICA, LOCK_ERROR);
    refuseView(Role.PRIMARY_GROUP, LOCK_ERROR);
    // The reads of an earlier lock no longer count.
    cluster.awaitResult(client.getAllAsync(listKeys("card:", 50)));
    cluster.listNodes(Role.CACHE).forEach(node -> node.replyDelay = Duration.ofMillis(5));

    var future = client.getAsync("card:100");
    for (int index = 0; index < 50; index++) {
      cluster.awaitResult(client.getAllAsync(listKeys("product:" + index + ":", 90)));
    }

    assertThat(future).isNotDone();
    cluster.getNode(cluster.primaryId).refusalPolicy = message -> null;
    assertThat(cluster.awaitResult(future).isPresent()).isFalse();
  }

  private void refuseView(Role role, RequestError error) {
    for (FakeNode node : cluster.listNodes(role)) {
      node.refusalPolicy =
          message ->
              message instanceof ReadRequest request
                      && request.keys().get(0).toString().startsWith("card:")
                  ? error
                  : null;
    }
  }

  private static List<String> listKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(id -> prefix + id).toList();
  }
}
