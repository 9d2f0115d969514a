package dev.fencecache.cli.gateway;

import static dev.fencecache.cli.ExternalPrograms.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Secrets;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class GatewayTlsIT {
  @Test
  void requiresSeparateCredentialsOverTls(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        TestCluster.start(directory, "--caches=1", "--replicas=0", "--gateways=1", "--tls")) {
      MemberConfig gateway = cluster.loadDeployment().config().getMember("gateway-1");
      Secrets secrets = cluster.loadDeployment().secrets();
      Path authority = secrets.getAuthorityCertificateFile();
      String reader = secrets.readCredential(Permission.READ);
      String writer = secrets.readCredential(Permission.COMMIT);
      String url = "https://" + gateway.formatAddress(gateway.httpPort()) + "/v1/keys/a";

      String permit = runCommand(gateway, authority, writer, "DB.PERMIT");
      String[] put = {"DB.PUT", "a", "row", "PERMIT", permit};
      assertThat(runCommand(gateway, authority, reader, put)).startsWith("NOPERM");
      assertThat(runCommand(gateway, authority, writer, put)).containsOnlyDigits();
      assertThat(runProgram("curl", "-sS", "--cacert", authority, url)).contains("NOAUTH");
      assertThat(runProgram("curl", "-sS", "--cacert", authority, "--oauth2-bearer", reader, url))
          .isEqualTo("row");
    }
  }

  private static String runCommand(
      MemberConfig gateway, Path authority, String credential, String... command) throws Exception {
    Stream<Object> program =
        Stream.of(
            "env",
            "REDISCLI_AUTH=" + credential,
            "redis-cli",
            "--tls",
            "--cacert",
            authority,
            "-p",
            gateway.respPort());
    return runProgram(Stream.concat(program, Stream.of(command)).toArray());
  }
}
