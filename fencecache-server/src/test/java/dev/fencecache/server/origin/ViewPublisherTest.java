package dev.fencecache.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.HashedView;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.ClusterViewCodec;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.Transaction;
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

class ViewPublisherTest {
  private final OriginCluster cluster = new OriginCluster(PositionModel.EXACT);
  private final ClusterView published =
      new ClusterView(1, cluster.view.members(), 1, List.of("price:"));

  @Test
  void answersNoProbeBeforeLoadingPublishedView() {
    restartPrimary(ClusterViewCodec.encodeView(published), List.of());
    cluster.databases.get("primary-1").setFailingReads(true);
    assertThat(probeViews()).isEmpty();

    cluster.databases.get("primary-1").setFailingReads(false);
    assertThat(probeViews()).containsExactly(published);
  }

  @Test
  void addsConfiguredPrefixesThatNoPublicationRemoved() {
    restartPrimary(
        ClusterViewCodec.encodeRow(
            published, List.of("title:"), cluster.signer.computeFingerprint()),
        List.of("stock:", "title:"));

    assertThat(probeViews().getFirst().uncachedPrefixes()).containsExactly("price:", "stock:");
  }

  @Test
  void combinesPrefixesOfBackupWithConfiguredMembers() {
    restartPrimary(
        ClusterViewCodec.encodeView(new ClusterView(1, List.of(), 1, List.of("price:"))),
        List.of());

    assertThat(probeViews()).containsExactly(published);
  }

  @Test
  void ignoresForeignMembersThatReplaceOwnPublication() {
    var write =
        new Write(ClusterView.ROW_KEY, ClusterViewCodec.encodeView(published), Write.ANY_VERSION);
    cluster
        .connectPeer("primary-1")
        .send(new CommitRequest(1, new Transaction(new RequestId(0, 1), List.of(write))));
    cluster.runMillis(1000);
    assertThat(probeViews()).containsExactly(published);
    var foreign =
        new ClusterView(
            2, List.of(new Member("primary-1", Role.PRIMARY_GROUP, "other", 1)), 1, List.of());

    cluster.group.commitWrites(
        List.of(
            new Write(
                ClusterView.ROW_KEY, ClusterViewCodec.encodeView(foreign), Write.ANY_VERSION)));
    cluster.runMillis(5000);

    assertThat(probeViews())
        .containsExactly(new ClusterView(2, published.members(), 1, published.uncachedPrefixes()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPublishedPrefixOnlyIfLaterRowIsOfAnotherCluster(boolean isForeign) {
    restartPrimary(ClusterViewCodec.encodeView(published), List.of());
    assertThat(probeViews()).containsExactly(published);
    byte[] row =
        ClusterViewCodec.encodeRow(
            new ClusterView(2, published.members(), 1, List.of()),
            List.of("price:"),
            cluster.signer.computeFingerprint() + (isForeign ? 2 : 0));

    cluster.group.commitWrites(List.of(new Write(ClusterView.ROW_KEY, row, Write.ANY_VERSION)));
    cluster.runMillis(5000);

    assertThat(probeViews())
        .containsExactly(
            new ClusterView(2, published.members(), 1, isForeign ? List.of("price:") : List.of()));
  }

  @Test
  void keepsConfiguredMembersIfMajorityOfGroupHasMoved() {
    List<Member> earlierMembers =
        List.of(
            cluster.view.members().getFirst(),
            new Member("primary-2", Role.PRIMARY_GROUP, "lost", 1),
            new Member("primary-3", Role.PRIMARY_GROUP, "lost", 2));
    restartPrimary(
        ClusterViewCodec.encodeView(new ClusterView(1, earlierMembers, 1, List.of("price:"))),
        List.of());
    cluster.origins.get("primary-1").requireSharedMajority();

    assertThat(probeViews()).containsExactly(published);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void keepsConfiguredOriginUnlessRowIsNewerThanFile(long configuredVersion) {
    ClusterView stored = createViewWithout("replica-1");
    restartPrimary(ClusterViewCodec.encodeView(stored), List.of());
    cluster.origins.get("primary-1").setConfiguredVersion(configuredVersion);

    ClusterView expected = configuredVersion == 0 ? stored : published;
    assertThat(probeViews().getFirst().members())
        .containsExactlyInAnyOrderElementsOf(expected.members());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsConfiguredRelayOnlyIfRowIsOlderThanFile(long configuredVersion) {
    ClusterView stored = createViewWithout("relay-2");
    restartPrimary(ClusterViewCodec.encodeView(stored), List.of());
    cluster.origins.get("primary-1").setConfiguredVersion(configuredVersion);

    assertThat(probeViews()).containsExactly(configuredVersion == 1 ? stored : published);
  }

  @Test
  void ignoresMembersOfAnotherClusterAtSameAddresses() {
    restartPrimary(
        ClusterViewCodec.encodeRow(
            createViewWithout("replica-1"), List.of(), cluster.signer.computeFingerprint() + 2),
        List.of());

    assertThat(probeViews()).containsExactly(published);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void keepsConfiguredAddressUnlessPeerViewIsNewerThanFile(long configuredVersion) {
    restartPrimary(ClusterViewCodec.encodeView(published), List.of());
    assertThat(probeViews()).containsExactly(published);
    var members = new ArrayList<>(published.members());
    members.set(1, new Member("primary-2", Role.PRIMARY_GROUP, "moved", 1));

    cluster.network.findProcess("primary-3").kill();
    cluster.startOrigin(members.get(2), new ClusterView(0, members, 1, List.of()));
    cluster.origins.get("primary-3").setConfiguredVersion(configuredVersion);
    cluster.runMillis(5000);

    assertThat(cluster.origins.get("primary-3").getView())
        .isEqualTo(
            configuredVersion == 0
                ? published
                : new ClusterView(1, members, 1, published.uncachedPrefixes()));
  }

  @Test
  void appliesPrefixesOfBackupFromEarlierRelease() {
    restartPrimary(
        ClusterViewCodec.encodeView(new ClusterView(0, List.of(), 1, List.of("price:"))),
        List.of());

    assertThat(probeViews().getFirst().uncachedPrefixes()).containsExactly("price:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"primary-2", "replica-1"})
  void addsPrefixesThatAnotherMemberHasStartedWith(String nodeId) {
    for (List<String> prefixes : List.of(List.of("stock:"), List.<String>of())) {
      cluster.network.findProcess(nodeId).kill();
      cluster.startOrigin(
          cluster.view.findMember(nodeId).orElseThrow(),
          cluster.view.addUncachedPrefixes(prefixes));
      cluster.runMillis(5000);

      assertThat(probeViews().getFirst().uncachedPrefixes()).isEqualTo(prefixes);
    }
  }

  private ClusterView createViewWithout(String nodeId) {
    List<Member> members =
        published.members().stream().filter(member -> !member.id().equals(nodeId)).toList();
    return new ClusterView(1, members, 1, published.uncachedPrefixes());
  }

  private void restartPrimary(byte[] row, List<String> configuredPrefixes) {
    cluster.group.setPrimaryId(null);
    cluster.network.findProcess("primary-1").kill();
    cluster.group.commitWrites(List.of(new Write(ClusterView.ROW_KEY, row, Write.ANY_VERSION)));
    cluster.startOrigin(
        cluster.view.members().getFirst(), cluster.view.addUncachedPrefixes(configuredPrefixes));
  }

  private List<ClusterView> probeViews() {
    cluster.group.setPrimaryId("primary-1");
    RecordingPeer primary = cluster.connectPeer("primary-1");
    primary.send(new ProbeRequest(1, LogPosition.NO_HISTORY, HashedView.EMPTY.hash()));
    cluster.runMillis(20);
    return primary.getMessages(ProbeReply.class).stream().map(ProbeReply::view).toList();
  }
}
