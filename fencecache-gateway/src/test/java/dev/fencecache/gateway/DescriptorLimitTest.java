package dev.fencecache.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.gateway.connection.ConnectionLimits;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DescriptorLimitTest {
  private static final int DESCRIPTOR_LIMIT = 256;

  /** Prints its RESP port, and runs until its standard input ends. */
  static final class GatewayProcess {
    private GatewayProcess() {}

    public static void main(String[] arguments) throws IOException {
      var settings = new GatewaySettings(RedisWriteMode.REJECT, ConnectionLimits.DEFAULTS, 1);
      try (var runtime = new NettyRuntime("gateway-1", TransportSettings.createDefault())) {
        var gateway = new Gateway(runtime, new ScriptedClient(), settings);
        System.out.println(
            GatewaySocketTest.openListener(
                    gateway, Listener.Protocol.RESP, EmbeddedGateway.AUTHENTICATED)
                .getPort());
        System.in.transferTo(System.out);
      }
    }
  }

  @Test
  void answersNewCallersWhileUnauthenticatedOnesExceedDescriptorLimit() throws IOException {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                GatewayProcess.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    var sockets = new ArrayList<Socket>();
    try {
      int port = Integer.parseInt(process.inputReader().readLine());
      while (sockets.size() <= DESCRIPTOR_LIMIT) {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write("GET a\r\n".getBytes(UTF_8));

        assertThat(socket.getInputStream().readNBytes(7)).asString(UTF_8).isEqualTo("-NOAUTH");
      }
    } finally {
      process.destroyForcibly();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
