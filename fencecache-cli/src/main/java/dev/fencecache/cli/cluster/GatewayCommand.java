package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.launcher.JvmOptions;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.GatewayConfig;
import dev.fencecache.launcher.config.HostGatewayConfig;
import dev.fencecache.launcher.node.HostGatewayMain;
import dev.fencecache.launcher.process.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code gateway} command. */
@Command(
    name = "gateway",
    sortOptions = false,
    description =
        "Serve RESP and HTTP to the processes of this host, in the foreground, as a client of the cluster. SIGTERM stops it gracefully.")
public final class GatewayCommand implements Callable<Integer> {
  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      required = true,
      split = ",",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Some cache nodes, relays or origins.")
  private List<String> seeds = new ArrayList<>();

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "This host's zone, whose nodes it prefers. By default FENCECACHE_ZONE.")
  private @Nullable String zone;

  @Option(
      names = "--credential-file",
      paramLabel = "FILE",
      description =
          "The cluster's read.credential or commit.credential. Callers get its permissions.")
  private @Nullable Path credentialFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The cluster's ca.pem, if it uses TLS.")
  private @Nullable Path caFile;

  @Option(
      names = "--plaintext",
      description = "Allow the credential to cross the network without TLS.")
  private boolean plaintext;

  @Option(
      names = "--socket-dir",
      paramLabel = "DIRECTORY",
      description =
          "Listen on resp.sock and http.sock in DIRECTORY, whose callers need no credential.")
  private @Nullable Path socketDirectory;

  @Option(
      names = "--socket-mode",
      paramLabel = "MODE",
      description = "The sockets' permissions, in octal.")
  private String socketMode = "660";

  @Option(
      names = "--socket-group",
      paramLabel = "GROUP",
      description = "The sockets' group. By default this process's.")
  private @Nullable String socketGroup;

  @Option(
      names = "--resp-port",
      paramLabel = "PORT",
      description = "Also serve RESP on TCP, to callers with the credential.")
  private @Nullable Integer respPort;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Also serve HTTP on TCP, to callers with the credential.")
  private @Nullable Integer httpPort;

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "The address of those ports. Any but loopback needs --shared-session=false.")
  private String host = HostGatewayConfig.TcpPorts.NONE.host();

  @Option(
      names = "--shared-session",
      paramLabel = "BOOLEAN",
      arity = "1",
      description =
          "False allows callers on other hosts. Each must then use one gateway, or pass its token with every request.")
  private Boolean sharedSession = true;

  @Option(
      names = "--tls-certificate-file",
      paramLabel = "FILE",
      description = "The PEM certificate of those ports.")
  private @Nullable Path certificateFile;

  @Option(
      names = "--tls-key-file",
      paramLabel = "FILE",
      description = "Its unencrypted PKCS #8 key.")
  private @Nullable Path keyFile;

  @Option(
      names = "--admin-port",
      paramLabel = "PORT",
      description = "Serve /livez, /readyz, /metrics and /status, without TLS.")
  private @Nullable Integer adminPort;

  @Option(
      names = "--admin-host",
      paramLabel = "ADDRESS",
      description = "The address of the admin port.")
  private String adminHost = HostGatewayConfig.TcpPorts.NONE.host();

  @Option(
      names = "--monitoring-credential-file",
      paramLabel = "FILE",
      description =
          "The credential for /metrics and /status. Without it they are served only on loopback.")
  private @Nullable Path monitoringCredentialFile;

  @Option(
      names = "--redis-write-mode",
      paramLabel = "MODE",
      description = "What SET and DEL do: reject, ignore or commit.")
  private RedisWriteMode redisWriteMode = RedisWriteMode.REJECT;

  @Option(
      names = "--near-cache-memory",
      paramLabel = "SIZE",
      description = "The memory for popular answers.")
  private ByteSize nearCacheMemory = GatewayConfig.DEFAULTS.nearCacheMemory();

  @Option(
      names = "--buffer-memory",
      paramLabel = "SIZE",
      description = "The memory for all requests and replies.")
  private ByteSize bufferMemory = GatewayConfig.DEFAULTS.bufferMemory();

  @Option(
      names = "--max-connection-count",
      paramLabel = "N",
      description = "The limit on callers' connections.")
  private int maxConnectionCount = GatewayConfig.DEFAULTS.maxConnectionCount();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The event loops, or 0 for as many as the load needs.")
  private int threads = GatewayConfig.DEFAULTS.threads();

  @Option(
      names = "--start-timeout",
      paramLabel = "SECONDS",
      description =
          "How long to wait for the cluster, and for a running gateway of --socket-dir to stop.")
  private int startTimeoutSeconds = 60;

  @Override
  public Integer call() throws IOException {
    var config =
        new HostGatewayConfig(
            seeds,
            zone,
            credentialFile,
            caFile,
            plaintext,
            socketDirectory == null
                ? null
                : new HostGatewayConfig.UnixSockets(socketDirectory, socketMode, socketGroup),
            new HostGatewayConfig.TcpPorts(host, respPort, httpPort, certificateFile, keyFile),
            adminPort == null
                ? null
                : new HostGatewayConfig.AdminPort(adminHost, adminPort, monitoringCredentialFile),
            redisWriteMode,
            new GatewayConfig(
                Map.of(),
                maxConnectionCount,
                bufferMemory,
                nearCacheMemory,
                sharedSession,
                threads),
            startTimeoutSeconds);
    // No configuration file can hold them, as it does for a member.
    List<String> userOptions =
        Stream.of(System.getenv().getOrDefault("FENCECACHE_JAVA_OPTIONS", "").split(" ", -1))
            .filter(option -> !option.isEmpty())
            .toList();
    List<String> jvmOptions = JvmOptions.createForGateway(config.gateway(), userOptions);
    List<String> arguments = HostGatewayMain.createArguments(config);
    ForegroundProcess.runServer(
        JavaCommand.create(jvmOptions, HostGatewayMain.class, arguments),
        () -> HostGatewayMain.main(arguments.toArray(String[]::new)));
    return ExitCodes.SUCCESS;
  }
}
