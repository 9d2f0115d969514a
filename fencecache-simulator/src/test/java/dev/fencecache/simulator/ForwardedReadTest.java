package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends forwarded reads directly. The only cache node forwards them to itself. */
class ForwardedReadTest {
  private static final List<Key> KEYS = List.of(Key.of("product:1"), Key.of("product:2"));
  private static final long CALL_ID = 1;

  private final Scenario scenario =
      new Scenario(ClusterPlan.createDefault(DatabaseKind.EXACT, 1, 30_000));
  private int callerCount;

  @BeforeEach
  void fillKeys() {
    for (Key key : KEYS) {
      scenario.commitWithoutClient(key, key.toString());
      scenario.runMillis(500);
      scenario.generateReads(1, 1, () -> key);
    }
  }

  @Test
  void keepsKeysFloorsAndHistoriesOfCallersWithOneCallIdApart() {
    LogPosition head = scenario.cluster.getBackend().getHead();
    Key key = KEYS.getFirst();

    List<Message> higherFloor =
        sendRead("cache-1", key, new LogPosition(head.historyId(), head.position() + 1));
    List<Message> otherHistory =
        sendRead("cache-1", key, new LogPosition(head.historyId() - 1, head.position()));
    List<List<Message>> hits = KEYS.stream().map(each -> sendRead("cache-1", each, head)).toList();
    scenario.runMillis(50);

    assertThat(higherFloor).singleElement().isInstanceOf(ControlMessage.Failure.class);
    assertThat(otherHistory).singleElement().isInstanceOf(ControlMessage.Failure.class);
    assertThat(hits.stream().flatMap(List::stream).map(CacheMessage.Hit.class::cast))
        .allMatch(hit -> hit.callId() == CALL_ID)
        .map(hit -> new String(hit.answer().value(), StandardCharsets.UTF_8))
        .containsExactly("product:1", "product:2");
  }

  /** The second hop uses the node's credential, which a reader must not direct at other roles. */
  @ParameterizedTest
  @ValueSource(strings = {"primary-1", "relay-1", "cache-2"})
  void forwardsOnlyToCacheNodesOfTheMemberList(String targetId) {
    var receiverIds = new ArrayList<String>();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (_, receiverId, message) -> {
              if (message instanceof CacheMessage.Get) {
                receiverIds.add(receiverId);
              }
              return true;
            });

    List<Message> replies =
        sendRead(targetId, KEYS.getFirst(), scenario.cluster.getBackend().getHead());
    scenario.runMillis(50);

    assertThat(replies).singleElement().isInstanceOf(ControlMessage.Failure.class);
    assertThat(receiverIds).isEmpty();
  }

  /** Sends one read from a new process, and returns the list that receives its replies. */
  private List<Message> sendRead(String targetId, Key key, LogPosition floor) {
    var replies = new ArrayList<Message>();
    var get =
        new CacheMessage.Get(
            CALL_ID, key, floor.historyId(), floor.position(), 1024, /* hitOnly= */ false);
    scenario
        .cluster
        .getNetwork()
        .startProcess("caller-" + ++callerCount)
        .connect(SimulatedCluster.createMember(Role.CACHE, 1), (_, reply) -> replies.add(reply))
        .send(
            new CacheMessage.ForwardedGet(
                targetId, CacheMessage.ForwardedGet.MAX_DELAY_NANOS, get));
    return replies;
  }
}
