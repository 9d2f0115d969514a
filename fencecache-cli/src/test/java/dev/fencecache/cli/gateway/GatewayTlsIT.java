package dev.fencecache.cli.gateway;

import static dev.fencecache.cli.ExternalPrograms.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Secrets;
import java.nio.file.Path;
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

      assertThat(commitValue(gateway, authority, reader)).startsWith("NOPERM");
      assertThat(commitValue(gateway, authority, writer)).containsOnlyDigits();
      assertThat(runProgram("curl", "-sS", "--cacert", authority, url)).contains("NOAUTH");
      assertThat(runProgram("curl", "-sS", "--cacert", authority, "--oauth2-bearer", reader, url))
          .isEqualTo("row");
    }
  }

  private static String commitValue(MemberConfig gateway, Path authority, String credential)
      throws Exception {
    return runProgram(
        "env",
        "REDISCLI_AUTH=" + credential,
        "redis-cli",
        "--tls",
        "--cacert",
        authority,
        "-p",
        gateway.respPort(),
        "DB.PUT",
        "a",
        "row");
  }
}
