package dev.fencecache.launcher.config;

import dev.fencecache.server.admin.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Writes for a host the configuration file and only those secrets that its nodes need. */
public final class HostBundle {
  private static final Pattern GENERATED_FILE_NAME =
      Pattern.compile(".+\\.tls\\.(key|pem)|postgres\\..+\\.url|.+\\.credential\\.(next|previous)");

  private HostBundle() {}

  /** Returns the directory that holds one bundle per host. */
  public static Path getBundlesDirectory(Deployment deployment) {
    return deployment.configFile().resolveSibling("hosts");
  }

  /** Writes or updates the bundle of every host. A loopback cluster needs none. */
  static void writeAll(Deployment deployment) {
    ClusterConfig config = deployment.config();
    Secrets secrets = deployment.secrets();
    var namesByHost = new HashMap<String, Set<String>>();
    for (MemberConfig member : config.members()) {
      if (!member.isLoopbackOnly()) {
        namesByHost
            .computeIfAbsent(member.host(), _ -> new HashSet<>())
            .addAll(secrets.listNeededNames(config, member));
      }
    }
    String configText = Json.formatIndented(config);
    namesByHost.forEach(
        (host, names) -> {
          Path configFile = getConfigFile(deployment, host);
          FileOperations.replaceFile(configFile, configText);
          names.stream()
              .filter(name -> Files.exists(secrets.directory().resolve(name)))
              .forEach(name -> secrets.exportSecret(name, Secrets.locate(configFile)));
        });
    String[] hosts = getBundlesDirectory(deployment).toFile().list();
    for (String host : Objects.requireNonNullElse(hosts, new String[0])) {
      deleteOtherSecrets(deployment, host, namesByHost.getOrDefault(host, Set.of()));
    }
  }

  /** Deletes the copies outside {@code neededNames}. A file that the operator added stays. */
  private static void deleteOtherSecrets(
      Deployment deployment, String host, Set<String> neededNames) {
    Secrets bundle = Secrets.locate(getConfigFile(deployment, host));
    if (!Files.isDirectory(bundle.directory())) {
      return;
    }
    for (Path file : bundle.listFiles()) {
      String name = file.getFileName().toString();
      boolean isCopy =
          deployment.secrets().hasSecret(name) || GENERATED_FILE_NAME.matcher(name).matches();
      if (isCopy && !neededNames.contains(name)) {
        FileOperations.deleteRecursively(file);
      }
    }
  }

  private static Path getConfigFile(Deployment deployment, String host) {
    return getBundlesDirectory(deployment).resolve(host).resolve(ConfigFile.DEFAULT_NAME);
  }
}
