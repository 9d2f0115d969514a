package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.store.RecordingCallback;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledTransferIT {
  private static final int ROW_COUNT = 10;
  private static final String VALUE = "v".repeat(1_000_000);

  @TempDir Path directory;

  @Test
  void replacesLeaderWhoseLargeEntryReachesNoFollower() throws IOException {
    TransactionRequest transaction =
        createTransaction(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> createPut("large" + index, VALUE))
                .toArray(Write[]::new));
    try (var group = new TestGroup(directory)) {
      group.startAll();
      // Every member has a proxy, since a change of addresses can start an election.
      try (var _ = group.stallLargeTransfers("primary-1");
          var _ = group.stallLargeTransfers("primary-2");
          var _ = group.stallLargeTransfers("primary-3")) {
        group.commitValue("key", "before");
        String leaderId = group.waitForLeader();
        List<String> followerIds = TestGroup.listOthers(leaderId);

        RecordingCallback<Receipt> commit =
            group.startCall(
                leaderId, (database, callback) -> database.commit(transaction, callback));

        group.waitUntil(() -> group.findPrimaries().stream().anyMatch(followerIds::contains));
        group.commitValue("key", "after");
        assertThat(commit.hasSucceeded()).isFalse();
      }
    }
  }
}
