package dev.fencecache.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.HashedView;
import dev.fencecache.core.codec.ClusterViewCodec;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.ControlMessage.ProbeReply;
import dev.fencecache.core.message.ControlMessage.ProbeRequest;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.List;
import org.junit.jupiter.api.Test;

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
  void addsPrefixesThatAnotherMemberHasStartedWith() {
    for (List<String> prefixes : List.of(List.of("stock:"), List.<String>of())) {
      cluster.network.findProcess("primary-2").kill();
      cluster.startOrigin(
          cluster.view.members().get(1), cluster.view.addUncachedPrefixes(prefixes));
      cluster.runMillis(5000);

      assertThat(probeViews().getFirst().uncachedPrefixes()).isEqualTo(prefixes);
    }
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
