package dev.fencecache.launcher.config;

import dev.fencecache.server.admin.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Writes for a host the configuration file and only those secrets that its nodes need. */
public final class HostBundle {
  private HostBundle() {}

  /** Returns the directory that holds one bundle per host. */
  public static Path getBundlesDirectory(Deployment deployment) {
    return deployment.configFile().resolveSibling("hosts");
  }

  /** Writes or updates the bundle of every host. A loopback cluster needs none. */
  static void writeAll(Deployment deployment) {
    String configText = Json.formatIndented(deployment.config());
    Secrets secrets = deployment.secrets();
    List<Path> files = secrets.listFiles();
    Set<String> nodeIds =
        deployment.config().members().stream().map(MemberConfig::id).collect(Collectors.toSet());
    for (MemberConfig member : deployment.config().members()) {
      if (!member.isLoopbackOnly()) {
        Path configFile =
            getBundlesDirectory(deployment).resolve(member.host()).resolve(ConfigFile.DEFAULT_NAME);
        FileOperations.replaceFile(configFile, configText);
        files.stream()
            .filter(file -> secrets.isNeededBy(file, member, nodeIds))
            .forEach(Secrets.locate(configFile)::importFile);
      }
    }
  }
}
