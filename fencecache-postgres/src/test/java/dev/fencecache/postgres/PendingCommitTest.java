package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.database.Callback;
import dev.fencecache.postgres.CommitStatement.Outcome;
import dev.fencecache.postgres.CommitStatement.Result;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PendingCommitTest {
  @ParameterizedTest
  @EnumSource(names = {"APPLIED", "REPEATED", "REFUSED"})
  void reportsUnknownOutcomeForResultFromServerWithAnotherHistory(Outcome outcome) {
    try (var runtime = new NettyRuntime("primary-1", TransportSettings.createDefault())) {
      // The sequencer runs no round.
      var sequencer = new Sequencer(runtime, null, null);
      var outcomes = new ArrayList<String>();
      var commit =
          new PendingCommit(
              createTransaction(createWrite("product:1", null)),
              Callback.of(_ -> outcomes.add("OK"), error -> outcomes.add(error.code().name())),
              sequencer,
              runtime.getClock());
      commit.startAttempt();
      long otherHistoryId = sequencer.getLog().getHead().historyId() + 1;

      commit.handleResult(
          new Result(
              outcome, new long[] {2}, new long[] {2}, true, null, null, otherHistoryId, null));

      assertThat(outcomes).containsExactly("INDETERMINATE");
    }
  }
}
