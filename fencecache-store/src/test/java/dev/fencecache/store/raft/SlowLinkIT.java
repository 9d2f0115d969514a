package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.store.RecordingCallback;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowLinkIT {
  // A commit takes over 3 s to cross, by when Ratis has noticed a silence of 1.5 s.
  private static final int BYTES_PER_SECOND = 2_800_000;
  private static final int ROW_COUNT = 10;
  private static final String VALUE = "v".repeat(1_000_000);

  @TempDir Path directory;

  @Test
  void leaderKeepsItsTermWhileLargeEntryCrossesToOnlyFollower() throws IOException {
    try (var group = new TestGroup(directory)) {
      group.startAll();
      List<String> followerIds = TestGroup.listOthers(group.waitForLeader());
      group.stopMember(followerIds.getLast());
      // Either of the two members can be elected.
      List<String> runningIds = TestGroup.listOthers(followerIds.getLast());
      try (var _ = group.throttleMember(runningIds.getFirst(), BYTES_PER_SECOND);
          var _ = group.throttleMember(runningIds.getLast(), BYTES_PER_SECOND)) {
        // A stall of the machine can end a term too, and then costs only an attempt.
        group.waitUntil(() -> tryCommitInOneTerm(group));
      }
    }
  }

  private static boolean tryCommitInOneTerm(TestGroup group) {
    group.commitValue("small", "v");
    String leaderId = group.waitForLeader();
    long term = group.getRatis(leaderId).getInfo().getCurrentTerm();
    Write[] writes =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> createPut("key" + index, VALUE))
            .toArray(Write[]::new);
    RecordingCallback<Receipt> commit =
        group.startCall(
            leaderId, (database, callback) -> database.commit(createTransaction(writes), callback));
    group.waitUntil(commit::isDone);
    return commit.hasSucceeded() && group.getRatis(leaderId).getInfo().getCurrentTerm() == term;
  }
}
