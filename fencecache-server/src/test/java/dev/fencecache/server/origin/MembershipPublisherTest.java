package dev.fencecache.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.HashedMembership;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.ControlMessage.ProbeReply;
import dev.fencecache.core.message.ControlMessage.ProbeRequest;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipPublisherTest {
  private final OriginCluster cluster = new OriginCluster(PositionModel.EXACT);
  private final Membership published =
      new Membership(1, cluster.membership.members(), 1, List.of("price:"));

  @Test
  void answersNoProbeBeforeLoadingPublishedMembership() {
    restartPrimary(MembershipCodec.encodeMembership(published), List.of());
    cluster.databases.get("primary-1").setFailingReads(true);
    assertThat(probeMemberships()).isEmpty();

    cluster.databases.get("primary-1").setFailingReads(false);
    assertThat(probeMemberships()).containsExactly(published);
  }

  @Test
  void addsConfiguredPrefixesThatNoPublicationRemoved() {
    restartPrimary(
        MembershipCodec.encodeRow(
            published, List.of("title:"), cluster.signer.computeFingerprint()),
        List.of("stock:", "title:"));

    assertThat(probeMemberships().getFirst().uncachedPrefixes())
        .containsExactly("price:", "stock:");
  }

  @Test
  void combinesPrefixesOfBackupWithConfiguredMembers() {
    restartPrimary(
        MembershipCodec.encodeMembership(new Membership(1, List.of(), 1, List.of("price:"))),
        List.of());

    assertThat(probeMemberships()).containsExactly(published);
  }

  @Test
  void ignoresForeignMembersThatReplaceOwnPublication() {
    var write =
        new Write(
            Membership.ROW_KEY, MembershipCodec.encodeMembership(published), Write.ANY_VERSION);
    cluster
        .connectPeer("primary-1")
        .send(new CommitRequest(1, new TransactionRequest(new RequestId(0, 1), List.of(write))));
    cluster.runMillis(1000);
    assertThat(probeMemberships()).containsExactly(published);
    var foreign =
        new Membership(
            2, List.of(new Member("primary-1", Role.PRIMARY_GROUP, "other", 1)), 1, List.of());

    cluster.group.commitWrites(
        List.of(
            new Write(
                Membership.ROW_KEY, MembershipCodec.encodeMembership(foreign), Write.ANY_VERSION)));
    cluster.runMillis(5000);

    assertThat(probeMemberships())
        .containsExactly(new Membership(2, published.members(), 1, published.uncachedPrefixes()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPublishedPrefixOnlyIfLaterRowIsOfAnotherCluster(boolean isForeign) {
    restartPrimary(MembershipCodec.encodeMembership(published), List.of());
    assertThat(probeMemberships()).containsExactly(published);
    byte[] row =
        MembershipCodec.encodeRow(
            new Membership(2, published.members(), 1, List.of()),
            List.of("price:"),
            cluster.signer.computeFingerprint() + (isForeign ? 2 : 0));

    cluster.group.commitWrites(List.of(new Write(Membership.ROW_KEY, row, Write.ANY_VERSION)));
    cluster.runMillis(5000);

    assertThat(probeMemberships())
        .containsExactly(
            new Membership(2, published.members(), 1, isForeign ? List.of("price:") : List.of()));
  }

  @Test
  void keepsConfiguredMembersIfMajorityOfGroupHasMoved() {
    List<Member> earlierMembers =
        List.of(
            cluster.membership.members().getFirst(),
            new Member("primary-2", Role.PRIMARY_GROUP, "lost", 1),
            new Member("primary-3", Role.PRIMARY_GROUP, "lost", 2));
    restartPrimary(
        MembershipCodec.encodeMembership(new Membership(1, earlierMembers, 1, List.of("price:"))),
        List.of());
    cluster.origins.get("primary-1").requireSharedMajority();

    assertThat(probeMemberships()).containsExactly(published);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void keepsConfiguredOriginUnlessRowIsNewerThanFile(long configuredVersion) {
    Membership stored = createMembershipWithout("replica-1");
    restartPrimary(MembershipCodec.encodeMembership(stored), List.of());
    cluster.origins.get("primary-1").setConfiguredVersion(configuredVersion);

    Membership expected = configuredVersion == 0 ? stored : published;
    assertThat(probeMemberships().getFirst().members())
        .containsExactlyInAnyOrderElementsOf(expected.members());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsConfiguredRelayOnlyIfRowIsOlderThanFile(long configuredVersion) {
    Membership stored = createMembershipWithout("relay-2");
    restartPrimary(MembershipCodec.encodeMembership(stored), List.of());
    cluster.origins.get("primary-1").setConfiguredVersion(configuredVersion);

    assertThat(probeMemberships()).containsExactly(configuredVersion == 1 ? stored : published);
  }

  @Test
  void ignoresMembersOfAnotherClusterAtSameAddresses() {
    restartPrimary(
        MembershipCodec.encodeRow(
            createMembershipWithout("replica-1"),
            List.of(),
            cluster.signer.computeFingerprint() + 2),
        List.of());

    assertThat(probeMemberships()).containsExactly(published);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void keepsConfiguredAddressUnlessPeerMembershipIsNewerThanFile(long configuredVersion) {
    restartPrimary(MembershipCodec.encodeMembership(published), List.of());
    assertThat(probeMemberships()).containsExactly(published);
    var members = new ArrayList<>(published.members());
    members.set(1, new Member("primary-2", Role.PRIMARY_GROUP, "moved", 1));

    cluster.network.findProcess("primary-3").kill();
    cluster.startOrigin(members.get(2), new Membership(0, members, 1, List.of()));
    cluster.origins.get("primary-3").setConfiguredVersion(configuredVersion);
    cluster.runMillis(5000);

    assertThat(cluster.origins.get("primary-3").getMembership())
        .isEqualTo(
            configuredVersion == 0
                ? published
                : new Membership(1, members, 1, published.uncachedPrefixes()));
  }

  @Test
  void appliesPrefixesOfBackupFromEarlierRelease() {
    restartPrimary(
        MembershipCodec.encodeMembership(new Membership(0, List.of(), 1, List.of("price:"))),
        List.of());

    assertThat(probeMemberships().getFirst().uncachedPrefixes()).containsExactly("price:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"primary-2", "replica-1"})
  void addsPrefixesThatAnotherMemberHasStartedWith(String nodeId) {
    for (List<String> prefixes : List.of(List.of("stock:"), List.<String>of())) {
      cluster.network.findProcess(nodeId).kill();
      cluster.startOrigin(
          cluster.membership.findMember(nodeId).orElseThrow(),
          cluster.membership.addUncachedPrefixes(prefixes));
      cluster.runMillis(5000);

      assertThat(probeMemberships().getFirst().uncachedPrefixes()).isEqualTo(prefixes);
    }
  }

  private Membership createMembershipWithout(String nodeId) {
    List<Member> members =
        published.members().stream().filter(member -> !member.id().equals(nodeId)).toList();
    return new Membership(1, members, 1, published.uncachedPrefixes());
  }

  private void restartPrimary(byte[] row, List<String> configuredPrefixes) {
    cluster.group.setPrimaryId(null);
    cluster.network.findProcess("primary-1").kill();
    cluster.group.commitWrites(List.of(new Write(Membership.ROW_KEY, row, Write.ANY_VERSION)));
    cluster.startOrigin(
        cluster.membership.members().getFirst(),
        cluster.membership.addUncachedPrefixes(configuredPrefixes));
  }

  private List<Membership> probeMemberships() {
    cluster.group.setPrimaryId("primary-1");
    RecordingPeer primary = cluster.connectPeer("primary-1");
    primary.send(new ProbeRequest(1, LogPosition.NO_HISTORY, HashedMembership.EMPTY.hash()));
    cluster.runMillis(20);
    return primary.getMessages(ProbeReply.class).stream().map(ProbeReply::membership).toList();
  }
}
