package dev.fencecache.workload.system;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A cache server of a peer system. It is no member of the cluster, so the list of them is stored
 * beside the configuration file.
 *
 * @param certificateId the node id under which a certificate for {@code host} was issued
 */
public record ServerAddress(String id, String host, int port, String certificateId) {
  private static final String FILE_NAME = "cache-servers.json";

  /** Returns an empty list if the run has no peer system. */
  public static List<ServerAddress> readList(Deployment deployment) {
    Path file = deployment.configFile().resolveSibling(FILE_NAME);
    try {
      return Files.exists(file)
          ? List.of(Json.parse(Files.readAllBytes(file), ServerAddress[].class))
          : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void writeList(Deployment deployment, List<ServerAddress> servers) {
    FileOperations.replaceFile(
        deployment.configFile().resolveSibling(FILE_NAME), Json.formatIndented(servers));
  }

  public Member toMember() {
    return new Member(id, Role.CACHE, host, port);
  }
}
