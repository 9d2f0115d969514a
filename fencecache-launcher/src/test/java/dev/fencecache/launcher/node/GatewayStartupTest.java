package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.transport.PortReservation;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayStartupTest {
  @Test
  void answersLivenessCheckBeforeItAcceptsCallers(@TempDir Path directory) throws Exception {
    var topology = new Topology(3, 0, 1, 1, 1);
    try (var ports = PortReservation.reserve(topology.countPorts())) {
      Deployment deployment =
          Deployment.createLocal(directory, topology, ClusterConfig.builder(), ports.getPorts());
      MemberConfig member = deployment.config().getMember("gateway-1");
      try (var node =
          new Node(
              deployment,
              member.id(),
              directory.resolve(member.id()),
              InjectedFaults.NONE,
              RoleFactory::startServer,
              Node.createCodec())) {
        node.startAdminServer();

        URI livenessUri =
            URI.create("http://" + member.formatAddress(member.adminPort()) + "/livez");
        try (InputStream body = livenessUri.toURL().openStream()) {
          assertThat(body).hasContent("ok");
        }
        assertThatThrownBy(() -> new Socket(member.host(), member.respPort()).close())
            .isInstanceOf(ConnectException.class);
      }
    }
  }
}
