package dev.fencecache.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.BlockingConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The blocking connections are scripted, and ignore the floor of a request. */
class DirectReadTest {
  private final FakeCluster cluster = new FakeCluster();
  private final List<ScriptedConnection> connections = new ArrayList<>();
  private final List<String> calledNodeIds = new ArrayList<>();
  private Function<Key, Answer> answerSource = this::readDatabase;
  private ClientEngine engine;
  private SessionState session;
  private int fillerCount;

  private final class ScriptedConnection implements BlockingConnection {
    private final String nodeId;
    private boolean closed;

    ScriptedConnection(String nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public boolean isOpen() {
      return !closed;
    }

    @Override
    public boolean isClosed() {
      return closed;
    }

    @Override
    public Message call(Message request, long timeoutNanos) {
      calledNodeIds.add(nodeId);
      Answer answer = answerSource.apply(((CacheMessage.Get) request).key());
      return answer == null ? null : new CacheMessage.Hit(request.callId(), answer);
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  @Test
  void asksOwnerOnCallingThreadOnlyWhileReadsAreFrequent() {
    cluster.database.putRow("a", "old");
    startClient(0);
    assertThat(cluster.awaitResult(startRead("a"))).isEqualTo("old");
    assertThat(connections).isEmpty();

    activate();
    assertThat(startRead("a")).isCompletedWithValue("old");
    assertThat(calledNodeIds).containsExactly(cluster.getOwner("a", 0).process.getNodeId());

    cluster.advanceMillis(11_000);
    assertThat(connections).isNotEmpty().allMatch(BlockingConnection::isClosed);
  }

  @Test
  void rejectsAnswerBelowSessionFloorOrStalenessFloor() {
    cluster.database.putRow("a", "old");
    Answer old = readDatabase(Key.of("a"));
    startClient(0);
    activate();
    cluster.database.putRow("a", "new");
    engine.raiseBaseFloor(
        session, new LogPosition(old.historyId(), readDatabase(Key.of("a")).validThrough()));
    answerSource = key -> old;
    assertThat(cluster.awaitResult(startRead("a"))).isEqualTo("new");
    assertThat(calledNodeIds).hasSize(1);

    cluster.advanceMillis(6000);
    session = engine.openSession();
    activate();
    assertThat(cluster.awaitResult(startRead("a"))).isEqualTo("new");
    assertThat(calledNodeIds).hasSize(1);
  }

  @Test
  void rejectsAnswerIfItsPrefixBecomesUncachedDuringCall() {
    cluster.database.putRow("price:1", "old");
    startClient(0);
    activate();
    answerSource =
        key -> {
          Answer old = readDatabase(key);
          cluster.readPolicy = new ReadPolicy(List.of("price:"));
          cluster.database.putRow("price:1", "new");
          cluster.advanceMillis(1500);
          return old;
        };

    assertThat(cluster.awaitResult(startRead("price:1"))).isEqualTo("new");
  }

  @Test
  void leavesUnresponsiveNodeToRouter() {
    cluster.database.putRow("a", "old");
    startClient(0);
    activate();
    cluster.getOwner("a", 0).process.pause();
    answerSource = key -> null;
    assertThat(cluster.awaitResult(startRead("a"))).isEqualTo("old");
    cluster.advanceMillis(25);

    assertThat(cluster.awaitResult(startRead("a"))).isEqualTo("old");
    assertThat(calledNodeIds).hasSize(1);
  }

  @Test
  void pausesWhileMostCallsFail() {
    startClient(0);
    answerSource = key -> null;

    for (int index = 0; index < 2000; index++) {
      assertThat(startRead("absent:" + index)).isNotCompletedExceptionally();
      cluster.advanceMillis(1);
    }

    assertThat(calledNodeIds).hasSizeBetween(1, 400);
  }

  @Test
  void pausesWhileManyReadsOverlap() {
    startClient(0);
    answerSource =
        key -> {
          for (int index = 0; index < 10; index++) {
            assertThat(startRead("other")).isNotCompletedExceptionally();
          }
          return readDatabase(key);
        };

    for (int index = 0; index < 2000; index++) {
      assertThat(startRead("absent:" + index)).isNotCompletedExceptionally();
      cluster.advanceMillis(1);
    }

    assertThat(calledNodeIds).hasSizeBetween(1, 400);
  }

  @Test
  void fillsNearCache() {
    cluster.database.putRow("a", "old");
    startClient(1 << 20);
    activate();
    assertThat(startRead("a")).isCompletedWithValue("old");
    cluster.advanceMillis(25);

    assertThat(startRead("a")).isCompletedWithValue("old");
    assertThat(calledNodeIds).hasSize(1);
  }

  @Test
  void closesConnectionsAndFailsReadsAfterClose() {
    startClient(0);
    activate();
    engine.close();

    assertThat(startRead("a")).isCompletedExceptionally();
    cluster.advanceMillis(100);
    assertThat(connections).allMatch(BlockingConnection::isClosed);
  }

  private void startClient(long nearCacheBytes) {
    engine =
        ClientInternals.getEngine(
            cluster.startClient(FenceCacheClient.builder().nearCacheBytes(nearCacheBytes)));
    session = engine.openSession();
    engine.allowDirectReads(
        member -> {
          connections.add(new ScriptedConnection(member.id()));
          return connections.get(connections.size() - 1);
        });
  }

  private void activate() {
    cluster.advanceMillis(250);
    for (int index = 0; index < 100; index++) {
      assertThat(startRead("filler:" + fillerCount++)).isNotCompletedExceptionally();
    }
    cluster.advanceMillis(45);
    calledNodeIds.clear();
  }

  private Answer readDatabase(Key key) {
    return cluster.database.readRow(key, cluster.database.position);
  }

  private CompletableFuture<String> startRead(String key) {
    var result = new CompletableFuture<String>();
    engine.readBlocking(
        session,
        Key.of(key),
        ReadRequirement.DEFAULT,
        new ReadCallback() {
          @Override
          public void onAnswer(FreshAnswer fresh) {
            byte[] value = fresh.getAnswer().value();
            result.complete(value == null ? null : new String(value, UTF_8));
          }

          @Override
          public void onFailure(FenceCacheException error) {
            result.completeExceptionally(error);
          }
        });
    return result;
  }
}
