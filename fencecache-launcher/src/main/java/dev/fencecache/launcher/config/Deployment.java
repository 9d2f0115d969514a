package dev.fencecache.launcher.config;

import dev.fencecache.core.cluster.Role;
import io.netty.util.NetUtil;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A configuration with its secrets: everything that a process needs to join or call the cluster.
 */
public record Deployment(Path configFile, ClusterConfig config, Secrets secrets) {
  public static Deployment load(Path configFile) {
    return new Deployment(configFile, ConfigFile.read(configFile), Secrets.locate(configFile));
  }

  /** Writes the configuration file and generates the secrets that it lacks. */
  public static Deployment save(Path configFile, ClusterConfig config) {
    Secrets secrets = Secrets.locate(configFile);
    secrets.generateMissing();
    ConfigFile.write(configFile, config);
    return new Deployment(configFile, config, secrets);
  }

  /** Returns {@code host:port} of the nodes from which a client can obtain the member list. */
  public List<String> listSeeds() {
    return Stream.of(Role.RELAY, Role.PRIMARY_GROUP)
        .flatMap(role -> config.getMembers(role).stream())
        .map(member -> NetUtil.toSocketAddressString(member.host(), member.port()))
        .toList();
  }

  public URI getAdminUri(MemberConfig member) {
    return URI.create(
        (config.tls() ? "https://" : "http://")
            + NetUtil.toSocketAddressString(member.host(), member.adminPort())
            + "/");
  }
}
