package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartupGateTest {
  private static final List<MemberStatus> STATUSES =
      List.of(
          new MemberStatus(
              5, TermIndex.valueOf(2, 30), false, false, true, DelayMonitor.Delay.INELIGIBLE),
          new MemberStatus(
              4, TermIndex.valueOf(3, 20), false, false, true, DelayMonitor.Delay.INELIGIBLE));

  private final StartupGate gate = new StartupGate();

  @Test
  void admitsNothingBeforeItOpens() {
    assertThatThrownBy(() -> gate.checkLeader(9)).isInstanceOf(CallRefusedException.class);
    assertThatThrownBy(() -> gate.checkCandidate(createRequest(9, 9, 99, true)))
        .isInstanceOf(CallRefusedException.class);
  }

  @Test
  void admitsLeadersFromHighestReportedTerm() {
    gate.open(STATUSES);

    assertThatThrownBy(() -> gate.checkLeader(4)).isInstanceOf(CallRefusedException.class);
    assertThatCode(() -> gate.checkLeader(5)).doesNotThrowAnyException();
  }

  @ParameterizedTest(name = "term={0}, lastEntry=({1}, {2}), preVote={3}")
  @CsvSource({
    "6, 3, 20, false, true",
    "6, 4, 1, false, true",
    "5, 3, 20, false, false",
    "5, 3, 20, true, true",
    "6, 3, 19, false, false",
    "6, 2, 99, true, false"
  })
  void admitsCandidatesAboveFloorTermThatReachFloorEntry(
      long term, long lastTerm, long lastIndex, boolean preVote, boolean expectedAdmitted) {
    gate.open(STATUSES);
    var request = createRequest(term, lastTerm, lastIndex, preVote);

    var refusal =
        catchThrowableOfType(CallRefusedException.class, () -> gate.checkCandidate(request));

    assertThat(refusal == null).isEqualTo(expectedAdmitted);
  }

  private static RequestVoteRequestProto createRequest(
      long term, long lastTerm, long lastIndex, boolean preVote) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateTerm(term)
        .setCandidateLastEntry(TermIndex.valueOf(lastTerm, lastIndex).toProto())
        .setPreVote(preVote)
        .build();
  }
}
