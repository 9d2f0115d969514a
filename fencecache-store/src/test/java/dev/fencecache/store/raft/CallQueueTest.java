package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.RaftMessage.Request;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class CallQueueTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final CallQueue queue = new CallQueue(network.startProcess("follower").getClock());

  @Test
  void mergesOnlyConsecutiveAppendsOfOneLeader() throws InterruptedException {
    offerAppend(1, 5);
    offerAppend(1, 7);
    offerAppend(1, 6);
    offerAppend(2, 8);

    CallQueue.Batch batch = queue.takeBatch(5);

    assertThat(batch.calls()).hasSize(3);
    assertThat(batch.append().getPreviousLog().getIndex()).isEqualTo(4);
    assertThat(batch.append().getLeaderCommit()).isEqualTo(6);
    assertThat(listIndexes(batch)).containsExactly(5L, 6L, 7L);
    assertThat(listIndexes(queue.takeBatch(8))).containsExactly(8L);
  }

  @Test
  void holdsEarlyAppendUntilTimeout() throws InterruptedException {
    offerAppend(1, 4);
    offerAppend(1, 9);
    queue.takeBatch(4);
    offerAppend(1, 5);

    assertThat(listIndexes(queue.takeBatch(5))).containsExactly(5L);
    network.runFor(Duration.ofSeconds(1));
    assertThat(listIndexes(queue.takeBatch(6))).containsExactly(9L);
  }

  @Test
  void doesNotHoldFirstAppendOfLeader() throws InterruptedException {
    offerAppend(1, 9);

    assertThat(listIndexes(queue.takeBatch(4))).containsExactly(9L);
  }

  private void offerAppend(long leaderTerm, long index) {
    AppendEntriesRequestProto append =
        AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(leaderTerm)
            .setLeaderCommit(index - 1)
            .setPreviousLog(TermIndex.valueOf(1, index - 1).toProto())
            .addEntries(LogEntryProto.newBuilder().setTerm(1).setIndex(index))
            .build();
    var request = new Request(index, Procedure.APPEND_ENTRIES, new byte[0], List.of(), 1);
    assertThat(queue.offerCall(new CallQueue.Call(null, request, append))).isTrue();
  }

  private static List<Long> listIndexes(CallQueue.Batch batch) {
    return batch.append().getEntriesList().stream().map(LogEntryProto::getIndex).toList();
  }
}
