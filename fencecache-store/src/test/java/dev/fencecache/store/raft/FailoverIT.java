package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Database;
import dev.fencecache.store.RecordingCallback;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverIT {
  @TempDir Path directory;
  private TestGroup group;

  @BeforeEach
  void startGroup() {
    group = new TestGroup(directory);
    group.startAll();
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @Test
  void replicatesLargestTransaction() {
    int rowBytes = Limits.MAX_TRANSACTION_BYTES / Limits.MAX_TRANSACTION_ROW_COUNT;
    int remainder = Limits.MAX_TRANSACTION_BYTES % Limits.MAX_TRANSACTION_ROW_COUNT;
    Write[] writes =
        IntStream.range(0, Limits.MAX_TRANSACTION_ROW_COUNT)
            .mapToObj(
                i ->
                    createPut(
                        "%04d".formatted(i), "x".repeat(rowBytes - 4 + (i == 0 ? remainder : 0))))
            .toArray(Write[]::new);

    Receipt receipt = group.commitTransaction(createTransaction(writes));

    for (String id : TestGroup.IDS) {
      assertThat(group.readAt(id, receipt.position(), "9999").value()).hasSize(rowBytes - 4);
    }
  }

  @Test
  void successorReturnsFirstReceiptForRetriedTransaction() {
    Transaction transaction = createTransaction(createPut("key", "first"));
    Receipt first = group.commitTransaction(transaction);
    Receipt second = group.commitValue("key", "second");

    group.stopMember(group.waitForLeader());

    assertThat(group.commitTransaction(transaction)).usingRecursiveComparison().isEqualTo(first);
    assertThat(group.readAt(group.waitForLeader(), second.position(), "key").value())
        .asString(UTF_8)
        .isEqualTo("second");
  }

  @Test
  void isolatedLeaderAnswersNoProbeAndAcknowledgesNoCommit() {
    String leaderId = group.waitForLeader();

    group.isolateMember(leaderId);
    RecordingCallback<Receipt> commit = startCommit(leaderId, "isolated");
    RecordingCallback<LogPosition> probe = group.startCall(leaderId, Database::probe);
    Receipt receipt = group.commitValue("key", "majority");
    group.healNetwork();
    group.waitUntil(() -> commit.isDone() && probe.isDone());

    assertThat(probe.getErrorCode()).isIn(ErrorCode.NOT_PRIMARY, ErrorCode.UNAVAILABLE);
    assertThat(commit.getErrorCode()).isIn(ErrorCode.INDETERMINATE, ErrorCode.NOT_PRIMARY);
    assertThat(group.readAt(leaderId, receipt.position(), "key").value())
        .asString(UTF_8)
        .isEqualTo("majority");
  }

  private RecordingCallback<Receipt> startCommit(String id, String value) {
    Transaction transaction = createTransaction(createPut("key", value));
    return group.startCall(id, (database, callback) -> database.commit(transaction, callback));
  }
}
