package dev.fencecache.launcher.config;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Session;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.CredentialDigest;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.server.admin.AdminAuthorizer;
import dev.fencecache.server.admin.AdminServer;
import dev.fencecache.server.admin.Route;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.TlsContexts;
import dev.fencecache.transport.TransportSettings;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * A configuration with its secrets: everything that a process needs to join or call the cluster.
 */
public record Deployment(Path configFile, ClusterConfig config, Secrets secrets) {
  public static Deployment load(Path configFile) {
    return new Deployment(configFile, ConfigFile.read(configFile), Secrets.locate(configFile));
  }

  /** Writes the configuration file of a new cluster, and generates the secrets that it lacks. */
  public static Deployment save(Path configFile, ClusterConfig config) {
    var deployment = new Deployment(configFile, config, Secrets.locate(configFile));
    deployment.generateFiles();
    ConfigFile.write(configFile, config);
    return deployment;
  }

  /** Saves into {@code directory} a loopback cluster whose members {@code topology} determines. */
  public static Deployment createLocal(
      Path directory, Topology topology, ClusterConfig.Builder settings, List<Integer> ports) {
    settings.members(topology.createLoopbackMembers(ports.iterator()));
    return save(directory.resolve(ConfigFile.DEFAULT_NAME), settings.build());
  }

  /** Generates missing credentials and certificates, and updates each host's bundle. */
  public void generateFiles() {
    if (config.tls()) {
      new CertificateAuthority(secrets).issueMissing(config.members());
    }
    secrets.generateMissing();
    HostBundle.writeAll(this);
  }

  /**
   * Replaces the configuration of an existing cluster, also in its hosts' bundles. Generates no
   * secret, since the directory may hold only some of those that the cluster has.
   */
  public Deployment updateConfig(ClusterConfig newConfig) {
    var updated = new Deployment(configFile, newConfig, secrets);
    ConfigFile.write(configFile, newConfig);
    updated.writeHostBundles();
    return updated;
  }

  /** Updates the hosts' bundles, if this directory has any. */
  public void writeHostBundles() {
    if (Files.isDirectory(HostBundle.getBundlesDirectory(this))) {
      HostBundle.writeAll(this);
    }
  }

  /** Throws {@link IllegalArgumentException} if {@link #writeMemberFiles} would lack a secret. */
  public void checkMemberSecrets(MemberConfig member) {
    Secrets.listSharedNames().forEach(secrets::readSecret);
    if (config.tls()) {
      new CertificateAuthority(secrets).checkCertifiable(member);
    }
  }

  /** Gives a new or moved member a certificate for its host, and that host its bundle. */
  public void writeMemberFiles(MemberConfig member) {
    if (config.tls()) {
      new CertificateAuthority(secrets).certifyHost(member);
    }
    HostBundle.writeAll(this);
  }

  /** Copies the configuration and its secrets, or generates secrets if it has none. */
  public void copyTo(Path targetConfigFile) {
    if (secrets.hasNodeCredential()) {
      secrets.listFiles().forEach(Secrets.locate(targetConfigFile)::importFile);
      ConfigFile.write(targetConfigFile, config);
    } else {
      save(targetConfigFile, config);
    }
  }

  /**
   * Returns a builder for tools, with the cluster's seeds, TLS settings and credential, and no
   * warm-up.
   */
  public FenceCacheClient.Builder createClientBuilder(Permission permission) {
    return ClientInternals.createBuilder(config.toMembership())
        .historyChangeListener(Session::acknowledgeHistoryChange)
        .warmUpTimeout(Duration.ZERO)
        .transport(createTransportSettings(permission));
  }

  /**
   * Returns the settings of a process that only connects. It reads no secret that it does not need.
   */
  public TransportSettings createTransportSettings(Permission permission) {
    boolean anonymous =
        !config.authentication()
            && (permission == Permission.READ || permission == Permission.COMMIT)
            // Another cluster on the same ports would accept an anonymous client.
            && !secrets.canReadCredential(permission);
    return TransportSettings.createDefault()
        .withCredential(anonymous ? AccessPolicy.ANONYMOUS : secrets.readCredential(permission))
        .withTls(
            config.tls() ? TlsContexts.loadForClient(secrets.getAuthorityCertificateFile()) : null);
  }

  /** Returns the settings with which the node connects and listens. */
  public TransportSettings createNodeTransportSettings(String nodeId) {
    return TransportSettings.createDefault()
        .withCredential(secrets.readCredential(Permission.NODE))
        .withAccessPolicy(createAccessPolicy())
        .withTls(
            config.tls()
                ? TlsContexts.loadForNode(
                    secrets.getAuthorityCertificateFile(),
                    secrets.getCertificateFile(nodeId),
                    secrets.getKeyFile(nodeId))
                : null);
  }

  /** Returns who may do what. Acting as a node or an administrator always requires a credential. */
  private AccessPolicy createAccessPolicy() {
    AccessPolicy policy =
        AccessPolicy.NONE
            .withGrants(readDigests("read"), Permission.READ)
            .withGrants(readDigests("commit"), Permission.READ, Permission.COMMIT)
            .withGrants(readDigests("node"), Permission.READ, Permission.COMMIT, Permission.NODE)
            .withGrants(readDigests("admin"), Permission.values());
    return config.authentication()
        ? policy
        : policy.withGrant(AccessPolicy.ANONYMOUS, Permission.READ, Permission.COMMIT);
  }

  public AdminAuthorizer createAdminAuthorizer() {
    return new AdminAuthorizer(
        config.authentication(), readDigests("monitoring"), readDigests("admin"));
  }

  private List<CredentialDigest> readDigests(String credentialName) {
    return new CredentialRotation(secrets, credentialName).readAcceptedDigests();
  }

  /** Serves {@code routes} on {@code port} with the member's address and certificate. */
  public AdminServer startAdminServer(MemberConfig member, int port, List<Route> routes) {
    SSLContext tlsContext =
        config.tls()
            ? PemFiles.createServerContext(
                secrets.getCertificateFile(member.id()), secrets.getKeyFile(member.id()))
            : null;
    return new AdminServer(
        member.resolveBindAddress(port), tlsContext, createAdminAuthorizer(), routes);
  }

  /** Returns {@code host:port} of the nodes from which a client can obtain the member list. */
  public List<String> listSeeds() {
    return Stream.of(Role.RELAY, Role.PRIMARY_GROUP)
        .flatMap(role -> config.getMembers(role).stream())
        .map(member -> member.formatAddress(member.port()))
        .toList();
  }

  public URI getAdminUri(MemberConfig member) {
    return URI.create(
        (config.tls() ? "https://" : "http://") + member.formatAddress(member.adminPort()) + "/");
  }
}
