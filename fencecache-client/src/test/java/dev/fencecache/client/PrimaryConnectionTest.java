package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.message.ControlMessage.ProbeRequest;
import dev.fencecache.core.runtime.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrimaryConnectionTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void closesConnectionOfSearchAndStillFindsNextPrimary() {
    FenceCacheClient client = cluster.startClient();
    FakeNode primary = cluster.getPrimary();
    List<Connection> searchConnections =
        primary.listReceived(ProbeRequest.class).stream()
            .map(primary.connectionsByMessage::get)
            .toList();
    assertThat(searchConnections).isNotEmpty().allMatch(Connection::isWritable);

    cluster.advanceMillis(4000);

    assertThat(searchConnections).noneMatch(Connection::isWritable);
    cluster.primaryId = "primary-2";
    cluster.commitText(client, "a", "value");
  }
}
