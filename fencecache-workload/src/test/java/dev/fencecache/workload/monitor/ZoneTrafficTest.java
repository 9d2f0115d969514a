package dev.fencecache.workload.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.generator.LoadGenerator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneTrafficTest {
  @ParameterizedTest
  @CsvSource({
    "client, 0, cache, 0.6",
    "client, 1, cache, 0",
    "replica, 0, primary_group, 0",
    "cache, 0, primary_group, 0.6"
  })
  void countsBothDirectionsOnceBetweenZonesExceptReplication(
      String role, int zone, String listenerRole, double expectedShare) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var listener = new ServerSocket(0, 1, loopback);
        var connecting = new Socket(loopback, listener.getLocalPort());
        Socket accepted = listener.accept()) {
      var traffic = new ZoneTraffic(Map.of("source", zone, "listener", 1));
      traffic.addListener(
          loopback.getHostAddress(), listener.getLocalPort(), "listener", listenerRole);
      traffic.excludeStoreReplication();
      var sockets = new TcpSockets();
      var owners = List.of(new ZoneTraffic.Owner(ProcessHandle.current().pid(), "source", role));
      exchangeBytes(connecting, accepted);
      traffic.recordIncreases(sockets.listSockets(), owners, ValueTable.createEmpty());
      var counters = ValueTable.createEmpty();
      counters.mergeValue("client", LoadGenerator.VALUE_BYTES_METRIC, 1000, Double::sum);

      exchangeBytes(connecting, accepted);
      traffic.recordIncreases(sockets.listSockets(), owners, counters);

      assertThat(ZoneTraffic.computeShare(counters)).isEqualTo(expectedShare);
    }
  }

  /** The reply also acknowledges the request. */
  private static void exchangeBytes(Socket connecting, Socket accepted) throws IOException {
    connecting.getOutputStream().write(new byte[100]);
    accepted.getInputStream().skipNBytes(100);
    accepted.getOutputStream().write(new byte[500]);
    connecting.getInputStream().skipNBytes(500);
  }
}
