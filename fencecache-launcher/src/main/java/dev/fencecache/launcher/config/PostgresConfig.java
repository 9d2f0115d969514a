package dev.fencecache.launcher.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.fencecache.core.cluster.Region;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.ConfigurationCheck;
import dev.fencecache.postgres.DeploymentCheck;
import dev.fencecache.postgres.PostgresSettings;
import dev.fencecache.postgres.failover.AsynchronousStandbys;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration section whose presence makes PostgreSQL the database. Each origin's JDBC URL is
 * the secret {@code postgres.NODE_ID.url}. A second member of the primary group is the fallback
 * origin, which has no URL of its own.
 *
 * @param unpromotableReplicas the ids of the replicas whose standby is never made the primary
 * @param writerEndpoint whether the primary's URL is a {@link Instance.Kind#WRITER_ENDPOINT}; by
 *     default it is not
 * @param asynchronousStandbys lets commits go on while {@code synchronous_standby_names} is empty
 * @param region distinguishes clusters that run on one database at the same time
 */
public record PostgresConfig(
    List<String> unpromotableReplicas,
    Boolean writerEndpoint,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AsynchronousStandbys asynchronousStandbys,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String region) {
  /** The primary's origin and the fallback origin. */
  public static final int PRIMARY_GROUP_SIZE = 2;

  /** No new replica gets this id, so an origin whose file lacks that member knows its role. */
  private static final String FALLBACK_ORIGIN_ID = MemberConfig.formatId(Role.PRIMARY_GROUP, 2);

  public PostgresConfig {
    unpromotableReplicas = List.copyOf(Objects.requireNonNullElse(unpromotableReplicas, List.of()));
    writerEndpoint = Objects.requireNonNullElse(writerEndpoint, false);
    region = new Region(Objects.requireNonNullElse(region, "")).name();
  }

  /** Creates the section of a deployment without a writer endpoint. */
  public PostgresConfig(List<String> unpromotableReplicas) {
    this(unpromotableReplicas, false, null, "");
  }

  public PostgresConfig withAsynchronousStandbys(AsynchronousStandbys choice) {
    return new PostgresConfig(unpromotableReplicas, writerEndpoint, choice, region);
  }

  public PostgresConfig withRegion(String name) {
    return new PostgresConfig(unpromotableReplicas, writerEndpoint, asynchronousStandbys, name);
  }

  /** A cluster on the built-in store has the default region. */
  public static Region getRegion(ClusterConfig config) {
    return config.postgres() == null ? Region.DEFAULT : new Region(config.postgres().region());
  }

  /** Stores the URLs of the primary and then of the replicas, under their conventional ids. */
  public static void writeUrls(Secrets secrets, List<String> urls) {
    for (int index = 0; index < urls.size(); index++) {
      secrets.writeSecret(formatSecretName(formatNodeId(index)), urls.get(index));
    }
  }

  /** Stores the URL of a new replica. It must lead to a standby of the primary. */
  public static void addStandby(Deployment deployment, String nodeId, String url) {
    DeploymentCheck.requireStandby(new JdbcUrl(url), findPrimary(deployment).url());
    deployment.secrets().writeSecret(formatSecretName(nodeId), url);
  }

  /** Records the id of a removed replica. An older file maps it to the removed standby. */
  public static void reserveReplicaId(Secrets secrets, String nodeId) {
    secrets.writeSecret(formatRemovalName(nodeId), "");
  }

  /** Returns whether a new replica must not get {@code nodeId}. */
  public static boolean isReservedReplicaId(Secrets secrets, String nodeId) {
    return nodeId.equals(FALLBACK_ORIGIN_ID) || secrets.hasSecret(formatRemovalName(nodeId));
  }

  /** Returns those URLs of {@link #listOriginIds} that the deployment's directory holds. */
  public static List<String> readUrls(Deployment deployment) {
    return listOriginIds(deployment.config()).stream()
        .filter(id -> deployment.secrets().hasSecret(formatSecretName(id)))
        .map(id -> readUrl(deployment.secrets(), id))
        .toList();
  }

  public static String readUrl(Secrets secrets, String nodeId) {
    return secrets.readSecret(formatSecretName(nodeId));
  }

  /** Returns the id of the primary for index 0, and otherwise that of a replica. */
  public static String formatNodeId(int index) {
    return index == 0
        ? MemberConfig.formatId(Role.PRIMARY_GROUP, 1)
        : MemberConfig.formatId(Role.REPLICA, index);
  }

  /** Returns the ids of the origins that have an instance, the primary first. */
  public static List<String> listOriginIds(ClusterConfig config) {
    return Stream.concat(
            config.getMembers(Role.PRIMARY_GROUP).stream().limit(1),
            config.getMembers(Role.REPLICA).stream())
        .map(MemberConfig::id)
        .toList();
  }

  /** Throws {@link IllegalArgumentException} unless the cluster uses PostgreSQL. */
  public static List<Instance> loadInstances(Deployment deployment) {
    PostgresConfig config = deployment.config().postgres();
    if (config == null) {
      throw new IllegalArgumentException(
          "the cluster of config=" + deployment.configFile() + " does not use PostgreSQL");
    }
    List<String> ids = listOriginIds(deployment.config());
    return ids.stream()
        .map(
            id ->
                new Instance(
                    id,
                    new JdbcUrl(readUrl(deployment.secrets(), id)),
                    config.getKind(id, ids.getFirst())))
        .toList();
  }

  /** Asks the servers of {@link #loadInstances} which of them is the primary. */
  public static Instance findPrimary(Deployment deployment) {
    return loadSettings(deployment, Role.PRIMARY_GROUP).createLocator().findPrimary();
  }

  /** Returns the settings of an origin with {@code role}. */
  public static PostgresSettings loadSettings(Deployment deployment, Role role) {
    ClusterConfig config = deployment.config();
    var primaryGroupIds = new HashSet<>(Set.of(FALLBACK_ORIGIN_ID));
    config.getMembers(Role.PRIMARY_GROUP).forEach(member -> primaryGroupIds.add(member.id()));
    config.getMembers(Role.REPLICA).forEach(member -> primaryGroupIds.remove(member.id()));
    return PostgresSettings.withDefaults(loadInstances(deployment), config.getReadCapacity(role))
        .withConfigurationCheck(
            new ConfigurationCheck(
                config.publishedVersion(),
                deployment.secrets().computeClusterHash(),
                config.clusterId(),
                getRegion(config).getMembershipKey(),
                primaryGroupIds))
        .withAsynchronousStandbys(Objects.requireNonNull(config.postgres()).asynchronousStandbys());
  }

  /**
   * Throws {@link IllegalStateException} if the cluster uses PostgreSQL, needs a choice of {@code
   * --failover} and has none. Nodes may start while the database is down, so that is no error.
   */
  public static void requireFailoverMode(Deployment deployment) {
    if (deployment.config().postgres() != null && !readUrls(deployment).isEmpty()) {
      FailoverMode.requireChoice(loadInstances(deployment));
    }
  }

  PostgresConfig withoutReplica(String nodeId) {
    return new PostgresConfig(
        unpromotableReplicas.stream().filter(id -> !id.equals(nodeId)).toList(),
        writerEndpoint,
        asynchronousStandbys,
        region);
  }

  private Instance.Kind getKind(String nodeId, String primaryId) {
    return writerEndpoint && nodeId.equals(primaryId)
        ? Instance.Kind.WRITER_ENDPOINT
        : Instance.Kind.ofStandby(!unpromotableReplicas.contains(nodeId), writerEndpoint);
  }

  void checkMembers(List<MemberConfig> members) {
    Limits.checkRange(
        "the primary_group member count of a postgres cluster",
        members.stream().filter(member -> member.role() == Role.PRIMARY_GROUP).count(),
        1,
        PRIMARY_GROUP_SIZE);
  }

  private static String formatRemovalName(String nodeId) {
    return "postgres." + nodeId + ".removed";
  }

  static String formatSecretName(String nodeId) {
    return "postgres." + nodeId + ".url";
  }
}
