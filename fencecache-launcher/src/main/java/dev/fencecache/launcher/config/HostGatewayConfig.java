package dev.fencecache.launcher.config;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.data.Limits;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a gateway that is no member of its cluster. Error messages name the options of
 * {@code fencecache gateway}.
 *
 * @param zone null for that of the environment variable {@code FENCECACHE_ZONE}
 * @param credentialFile null for a cluster without authentication
 * @param caFile null for a cluster without TLS
 * @param plaintext whether a credential may cross the network unencrypted
 * @param sockets null for no Unix sockets
 * @param startTimeoutSeconds the limit on the wait for the cluster, and on that for a predecessor
 */
public record HostGatewayConfig(
    List<String> seeds,
    @Nullable String zone,
    @Nullable Path credentialFile,
    @Nullable Path caFile,
    boolean plaintext,
    @Nullable UnixSockets sockets,
    TcpPorts ports,
    @Nullable AdminPort admin,
    RedisWriteMode redisWriteMode,
    GatewayConfig gateway,
    int startTimeoutSeconds) {
  /**
   * The files {@code resp.sock} and {@code http.sock}.
   *
   * @param mode octal permissions
   * @param group null for the process's own
   */
  public record UnixSockets(Path directory, String mode, @Nullable String group) {
    public UnixSockets {
      if (!mode.matches("0?[0-7]{3}")) {
        throw new IllegalArgumentException(
            "--socket-mode=" + mode + " must be three octal digits, such as 660");
      }
    }
  }

  /** The TCP listeners. A null port stays closed, and null files mean plaintext. */
  public record TcpPorts(
      String host,
      @Nullable Integer respPort,
      @Nullable Integer httpPort,
      @Nullable Path certificateFile,
      @Nullable Path keyFile) {
    public static final TcpPorts NONE = new TcpPorts("127.0.0.1", null, null, null, null);

    public TcpPorts {
      checkPort("--resp-port", respPort);
      checkPort("--http-port", httpPort);
      if ((certificateFile == null) != (keyFile == null)) {
        throw new IllegalArgumentException(
            "--tls-certificate-file and --tls-key-file must be given together");
      }
    }
  }

  /**
   * The port of metrics and readiness.
   *
   * @param credentialFile null if metrics are served only on loopback, without a credential
   */
  public record AdminPort(String host, int port, @Nullable Path credentialFile) {
    public AdminPort {
      checkPort("--admin-port", port);
    }
  }

  public HostGatewayConfig {
    seeds = List.copyOf(seeds);
    var _ = FenceCacheClient.builder().seeds(seeds).zone(zone);
    Limits.checkRange("--start-timeout", startTimeoutSeconds, 1, 3600);
    if (credentialFile != null && caFile == null && !plaintext) {
      throw new IllegalArgumentException(
          "the credential would be sent to the cluster unencrypted; add --ca-file, or --plaintext for a cluster without TLS");
    }
    if (!isLoopback(ports.host())) {
      checkRemoteAccess(ports, gateway.sharedSession(), credentialFile != null, plaintext);
    }
    if (sockets == null && gateway.sharedSession()) {
      throw new IllegalArgumentException(
          "--socket-dir is required: its lock keeps the host's session in order across a restart");
    }
    if (sockets == null && ports.respPort() == null && ports.httpPort() == null) {
      throw new IllegalArgumentException(
          "one of --socket-dir, --resp-port and --http-port is required");
    }
  }

  /** Returns whether {@code host} is a loopback address, or throws if it does not resolve. */
  public static boolean isLoopback(String host) {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("listen host=" + host + " does not resolve", e);
    }
  }

  private static void checkRemoteAccess(
      TcpPorts ports, boolean sharedSession, boolean hasCredential, boolean plaintext) {
    String problem = "--host=" + ports.host() + " is not loopback, so ";
    if (sharedSession) {
      throw new IllegalArgumentException(
          problem
              + "a pool behind a load balancer could miss its own writes. Add --shared-session=false if each caller uses one gateway or passes its token with every request; otherwise add gateways with `fencecache member add`");
    }
    if (!hasCredential) {
      throw new IllegalArgumentException(problem + "--credential-file is required");
    }
    if (ports.certificateFile() == null && !plaintext) {
      throw new IllegalArgumentException(
          problem
              + "callers would send the credential unencrypted; add --tls-certificate-file and --tls-key-file, or --plaintext");
    }
  }

  private static void checkPort(String name, @Nullable Integer port) {
    if (port != null) {
      Limits.checkRange(name, port, 1, 65_535);
    }
  }
}
