package dev.fencecache.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.ControlMessage.ProbeReply;
import dev.fencecache.core.message.ControlMessage.ProbeRequest;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import dev.fencecache.core.message.OriginMessage.ReloadPolicyReply;
import dev.fencecache.core.message.OriginMessage.ReloadPolicyRequest;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipPublisherTest {
  private final OriginCluster cluster = new OriginCluster(PositionModel.EXACT);
  private final Membership published = new Membership(1, cluster.membership.members(), 1);
  private ReadPolicy filePolicy = ReadPolicy.CACHE_ALL;

  @Test
  void answersNoProbeBeforeLoadingPublishedMembership() {
    restartPrimary(OriginCluster.encodeRow(published), List.of());
    cluster.databases.get("primary-1").setFailingReads(true);
    assertThat(probeMemberships()).isEmpty();

    cluster.databases.get("primary-1").setFailingReads(false);
    assertThat(probeMemberships()).containsExactly(published);
  }

  @Test
  void appliesUnionOfRowAndFile() {
    restartPrimary(OriginCluster.encodeRow(published, "price:"), List.of("stock:"));

    assertThat(probePrefixes()).containsExactly("price:", "stock:");
  }

  @Test
  void keepsPrefixOfFileAfterRowIsSetBack() {
    restartPrimary(OriginCluster.encodeRow(published, "price:", "stock:"), List.of("stock:"));
    assertThat(probePrefixes()).containsExactly("price:", "stock:");

    cluster.group.commitWrites(List.of(new Write(Membership.ROW_KEY, null, Write.ANY_VERSION)));
    cluster.runMillis(5000);

    assertThat(probePrefixes()).containsExactly("stock:");
  }

  @Test
  void appliesFileAfterReload() {
    restartPrimary(OriginCluster.encodeRow(published), List.of("stock:"));
    filePolicy = new ReadPolicy(List.of("title:"));
    assertThat(probePrefixes()).containsExactly("stock:");

    RecordingPeer primary = cluster.connectPeer("primary-1");
    primary.send(new ReloadPolicyRequest(1));
    cluster.runMillis(20);

    assertThat(primary.getMessages(ReloadPolicyReply.class))
        .extracting(ReloadPolicyReply::policy)
        .containsExactly(filePolicy);
    assertThat(probePrefixes()).containsExactly("title:");
  }

  @Test
  void combinesPrefixesOfBackupWithConfiguredMembers() {
    restartPrimary(OriginCluster.encodeRow(new Membership(1, List.of(), 1), "price:"), List.of());

    assertThat(probeMemberships()).containsExactly(published);
    assertThat(probePrefixes()).containsExactly("price:");
  }

  @Test
  void ignoresForeignMembersThatReplaceOwnPublication() {
    var write =
        new Write(Membership.ROW_KEY, OriginCluster.encodeRow(published), Write.ANY_VERSION);
    cluster
        .connectPeer("primary-1")
        .send(new CommitRequest(1, new TransactionRequest(new RequestId(0, 1), List.of(write))));
    cluster.runMillis(1000);
    assertThat(probeMemberships()).containsExactly(published);
    var foreign =
        new Membership(2, List.of(new Member("primary-1", Role.PRIMARY_GROUP, "other", 1)), 1);

    cluster.group.commitWrites(
        List.of(
            new Write(Membership.ROW_KEY, OriginCluster.encodeRow(foreign), Write.ANY_VERSION)));
    cluster.runMillis(5000);

    assertThat(probeMemberships()).containsExactly(new Membership(2, published.members(), 1));
  }

  @Test
  void appliesPrefixesOfAnotherCluster() {
    restartPrimary(encodeForeignRow(published), List.of());

    assertThat(probePrefixes()).containsExactly("price:");
  }

  @Test
  void keepsConfiguredMembersIfMajorityOfGroupHasMoved() {
    List<Member> earlierMembers =
        List.of(
            cluster.membership.members().getFirst(),
            new Member("primary-2", Role.PRIMARY_GROUP, "lost", 1),
            new Member("primary-3", Role.PRIMARY_GROUP, "lost", 2));
    restartPrimary(
        OriginCluster.encodeRow(new Membership(1, earlierMembers, 1), "price:"), List.of());
    cluster.origins.get("primary-1").requireSharedMajority();

    assertThat(probeMemberships()).containsExactly(published);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void keepsConfiguredOriginUnlessRowIsNewerThanFile(long configuredVersion) {
    Membership stored = createMembershipWithout("replica-1");
    restartPrimary(OriginCluster.encodeRow(stored), List.of());
    cluster.origins.get("primary-1").setConfiguredVersion(configuredVersion);

    Membership expected = configuredVersion == 0 ? stored : published;
    assertThat(probeMemberships().getFirst().members())
        .containsExactlyInAnyOrderElementsOf(expected.members());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsConfiguredRelayOnlyIfRowIsOlderThanFile(long configuredVersion) {
    Membership stored = createMembershipWithout("relay-2");
    restartPrimary(OriginCluster.encodeRow(stored), List.of());
    cluster.origins.get("primary-1").setConfiguredVersion(configuredVersion);

    assertThat(probeMemberships()).containsExactly(configuredVersion == 1 ? stored : published);
  }

  @Test
  void ignoresMembersOfAnotherClusterAtSameAddresses() {
    restartPrimary(encodeForeignRow(createMembershipWithout("replica-1")), List.of());

    assertThat(probeMemberships()).containsExactly(published);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void keepsConfiguredAddressUnlessPeerMembershipIsNewerThanFile(long configuredVersion) {
    restartPrimary(OriginCluster.encodeRow(published), List.of());
    assertThat(probeMemberships()).containsExactly(published);
    var members = new ArrayList<>(published.members());
    members.set(1, new Member("primary-2", Role.PRIMARY_GROUP, "moved", 1));

    cluster.network.findProcess("primary-3").kill();
    cluster.startOrigin(members.get(2), new Membership(0, members, 1));
    cluster.origins.get("primary-3").setConfiguredVersion(configuredVersion);
    cluster.runMillis(5000);

    assertThat(cluster.origins.get("primary-3").getMembership())
        .isEqualTo(configuredVersion == 0 ? published : new Membership(1, members, 1));
  }

  @Test
  void appliesPrefixesOfBackupFromEarlierRelease() {
    restartPrimary(OriginCluster.encodeRow(new Membership(0, List.of(), 1), "price:"), List.of());

    assertThat(probePrefixes()).containsExactly("price:");
  }

  private Membership createMembershipWithout(String nodeId) {
    List<Member> members =
        published.members().stream().filter(member -> !member.id().equals(nodeId)).toList();
    return new Membership(1, members, 1);
  }

  private void restartPrimary(byte[] row, List<String> configuredPrefixes) {
    cluster.group.setPrimaryId(null);
    cluster.network.findProcess("primary-1").kill();
    cluster.group.commitWrites(List.of(new Write(Membership.ROW_KEY, row, Write.ANY_VERSION)));
    cluster.startOrigin(cluster.membership.members().getFirst(), cluster.membership);
    filePolicy = new ReadPolicy(configuredPrefixes);
    cluster
        .origins
        .get("primary-1")
        .setConfiguredPolicy(filePolicy, callback -> callback.onSuccess(filePolicy));
  }

  private byte[] encodeForeignRow(Membership membership) {
    return MembershipCodec.encodeRow(
        new MembershipRow(
            membership,
            new ReadPolicy(List.of("price:")),
            cluster.signer.computeClusterHash() + 2,
            0));
  }

  private List<String> probePrefixes() {
    return probeSettings().getFirst().readPolicy().uncachedPrefixes();
  }

  private List<Membership> probeMemberships() {
    return probeSettings().stream().map(SharedSettings::membership).toList();
  }

  private List<SharedSettings> probeSettings() {
    cluster.group.setPrimaryId("primary-1");
    RecordingPeer primary = cluster.connectPeer("primary-1");
    primary.send(new ProbeRequest(1, LogPosition.NO_HISTORY, SharedSettings.EMPTY.hash()));
    cluster.runMillis(20);
    return primary.getMessages(ProbeReply.class).stream().map(ProbeReply::settings).toList();
  }
}
