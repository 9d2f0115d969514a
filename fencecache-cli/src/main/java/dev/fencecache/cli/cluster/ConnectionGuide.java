package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Prints a local cluster's addresses, and how clients present their credential. */
final class ConnectionGuide {
  private ConnectionGuide() {}

  static void printGuide(LocalCluster cluster, Console console) {
    Deployment deployment = cluster.getDeployment();
    ClusterConfig config = cluster.getConfig();
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("  Data directory", cluster.getDirectory().root().toString()));
    rows.add(List.of("  Client seeds", String.join(",", deployment.listSeeds())));
    for (MemberConfig gateway : config.getMembers(Role.GATEWAY)) {
      String suffix = config.tls() ? "s://" : "://";
      rows.add(
          List.of(
              "  " + gateway.id(),
              "redis"
                  + suffix
                  + gateway.formatAddress(Objects.requireNonNull(gateway.respPort()))
                  + "  http"
                  + suffix
                  + gateway.formatAddress(Objects.requireNonNull(gateway.httpPort()))));
    }
    MemberConfig pageHost =
        config.getMembers(Role.RELAY).stream().findFirst().orElse(config.members().getFirst());
    rows.add(List.of("  Status page", deployment.getAdminUri(pageHost).toString()));
    console.printTable(rows);
    if (config.authentication()) {
      printCredentialUse(deployment, console);
    }
  }

  /** Names the credentials' files and never their contents, because this output reaches logs. */
  private static void printCredentialUse(Deployment deployment, Console console) {
    ClusterConfig config = deployment.config();
    Path credentialFile = deployment.secrets().getCredentialFile(Permission.COMMIT);
    String credentialPath = quoteForShell(credentialFile);
    String tlsOption =
        config.tls()
            ? " --cacert " + quoteForShell(deployment.secrets().getAuthorityCertificateFile())
            : "";
    var rows = new ArrayList<List<String>>();
    for (MemberConfig gateway : config.getMembers(Role.GATEWAY).stream().limit(1).toList()) {
      rows.add(
          List.of(
              "  redis-cli",
              "REDISCLI_AUTH=$(cat %s) redis-cli%s -h %s -p %s GET product:42"
                  .formatted(
                      credentialPath,
                      config.tls() ? " --tls" + tlsOption : "",
                      gateway.host(),
                      gateway.respPort())));
      // An argument would show the credential to other users.
      rows.add(
          List.of(
              "  curl",
              "sed 's/^/Authorization: Bearer /' %s | curl%s -H @- %s://%s/v1/keys/product:42"
                  .formatted(
                      credentialPath,
                      tlsOption,
                      config.tls() ? "https" : "http",
                      gateway.formatAddress(Objects.requireNonNull(gateway.httpPort())))));
    }
    String javaPath = credentialFile.toString().replace("\\", "\\\\").replace("\"", "\\\"");
    rows.add(
        List.of(
            "  Java",
            ".credential(Files.readString(Path.of(\"%s\")).strip())".formatted(javaPath)));
    rows.add(
        List.of(
            "  Browser",
            "any user name, with the contents of monitoring.credential as the password"));
    console.printLine(
        "Commands find the credentials themselves. Other clients pass one like this:");
    console.printTable(rows);
  }

  private static String quoteForShell(Path file) {
    return "'" + file.toString().replace("'", "'\\''") + "'";
  }
}
