package dev.fencecache.store.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.store.raft.RaftMessage.Procedure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForwardingIT {
  @TempDir Path directory;
  private TestGroup group;
  private String leaderId;
  private List<String> followerIds;

  @BeforeEach
  void startGroupAndWaitForForwarding() {
    group = new TestGroup(directory);
    group.startAll();
    group.waitUntil(
        () -> {
          group.commitValue("key", "initial");
          return TestGroup.IDS.stream()
              .anyMatch(id -> group.getCount(id, "raft_forwarded_bytes_total") > 0);
        });
    leaderId = group.waitForLeader();
    followerIds = TestGroup.listOthers(leaderId);
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @Test
  void replicatesToBothFollowersWhenTheyCannotReachEachOther() {
    followerIds.forEach(id -> group.blockPeers(id, Set.copyOf(followerIds)));

    assertCommitReaches(followerIds, "direct");
  }

  @Test
  void commitsWhileEitherFollowerIsIsolated() {
    for (String id : followerIds) {
      group.isolateMember(id);
      assertCommitReaches(TestGroup.listOthers(id), "without " + id);
      group.healNetwork();
      assertCommitReaches(TestGroup.IDS, "with " + id);
    }
  }

  @Test
  void refusesToForwardEntryOfAnotherTerm() {
    byte[] payload =
        AppendEntriesRequestProto.newBuilder()
            .addEntries(LogEntryProto.newBuilder().setTerm(999).setIndex(1))
            .build()
            .toByteArray();
    PeerChannel channel = group.openChannel(leaderId, followerIds.getFirst());

    assertThatThrownBy(
            () -> channel.callProcedure(Procedure.FORWARD_APPEND, payload, Duration.ofMinutes(1)))
        .hasMessageContaining("no entry with term=999, index=1");
  }

  @Test
  void acceptsAppendThatRepeatsCommittedEntry() throws IOException {
    assertCommitReaches(followerIds, "repeated");
    RatisMember leader = group.getRatis(group.waitForLeader());
    RatisMember follower = group.getRatis(TestGroup.listOthers(leader.getLeaderId()).getFirst());
    long index = follower.getLog().getLastCommittedIndex();
    var header = follower.createElectionRequest(leader.getLeaderId()).getServerRequest();
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderTerm(leader.getInfo().getCurrentTerm())
            .setPreviousLog(leader.getLog().getTermIndex(index - 1).toProto())
            .addEntries(leader.getLog().get(index))
            .build();
    PeerChannel channel =
        group.openChannel(leader.getLeaderId(), header.getReplyId().toStringUtf8());

    byte[] reply = channel.waitForReply(channel.startAppend(request, Duration.ofMinutes(1)));

    assertThat(AppendEntriesReplyProto.parseFrom(reply).getResult())
        .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
  }

  private void assertCommitReaches(List<String> ids, String value) {
    long position = group.commitValue("key", value).position();
    for (String id : ids) {
      assertThat(group.readAt(id, position, "key").value()).asString(UTF_8).isEqualTo(value);
    }
  }
}
