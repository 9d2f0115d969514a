package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.ConfigOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.server.admin.Json;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code config} commands. */
@Command(name = "config", description = "Validate or publish the configuration file.")
public final class ConfigCommand {
  @Mixin private final Console console = new Console();

  @Command(
      name = "check",
      description = "Validate the file and print it with every default filled in.")
  void checkConfig(@Mixin ConfigOptions options) {
    ClusterConfig config = options.loadDeployment().config();
    config.checkPrimaryGroup();
    config.gateway().checkWriteModes(config.getMembers(Role.GATEWAY));
    console.printLine("%s", Json.formatIndented(config).strip());
  }

  @Command(
      name = "publish",
      description =
          "Apply the file's members, copy_count and uncached_prefixes to the running cluster and its clients.")
  void publishConfig(@Mixin ConfigOptions options) {
    options.changeDeployment(
        deployment -> {
          Deployment updated = MembershipAdmin.publishFile(deployment);
          ClusterConfig published = updated.config();
          if (!published.uncachedPrefixes().equals(deployment.config().uncachedPrefixes())) {
            console.printLine(
                "Added the restored database's prefixes to the file: uncached_prefixes=%s",
                published.uncachedPrefixes());
          }
          ReadPolicy policy = MembershipAdmin.fetchReadPolicy(updated);
          if (!published.toReadPolicy().includes(policy)) {
            console.printLine(
                "The primary's own file still has removed prefixes, so uncached_prefixes=%s apply. Copy the file to the origins' hosts and publish again",
                policy.uncachedPrefixes());
          }
          console.printLine("The published version is %d", published.publishedVersion());
        });
  }

  @Command(
      name = "targets",
      description = "Print the admin addresses for Prometheus's file-based service discovery.")
  void printTargets(@Mixin ConfigOptions options) {
    List<String> targets =
        options.loadDeployment().config().members().stream()
            .map(member -> member.formatAddress(member.adminPort()))
            .toList();
    console.printJsonLine(List.of(Map.of("targets", targets)));
  }

  @Command(
      name = "generate",
      description =
          "Generate missing credentials and certificates, and update the directory of each host.")
  void generateFiles(@Mixin ConfigOptions options) {
    options.changeDeployment(
        deployment -> {
          // Once the secrets exist, a loopback store's file without this key would turn it off.
          if (deployment.config().isLoopbackOnly()
              && !ConfigFile.readBuilder(deployment.configFile()).hasAuthenticationSetting()) {
            ConfigFile.write(deployment.configFile(), deployment.config());
          }
          deployment.generateFiles();
          console.printLine("Every member has its secrets in %s", deployment.secrets().directory());
        });
  }
}
