package dev.fencecache.launcher.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import dev.fencecache.server.admin.Json;
import dev.fencecache.server.cache.entries.EntryStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The contents of the configuration file, which every node shares. It holds no secret.
 *
 * @param clusterId distinguishes clusters that share a database and a signing secret
 * @param publishedVersion the version of the member list last published from this file
 * @param primaryReadsPerS the primary's read capacity, in rows per second
 * @param replicaReadsPerS the read capacity of each replica
 * @param cacheMemory the memory that each cache node reserves for entries and fences
 * @param cacheThreads the event loops of each cache node, or 0 for its share of the processors
 * @param storeHeap the maximum heap of each process of the built-in store, which holds every row
 * @param storeMinLog a primary group member takes no snapshot until its log has grown by this much;
 *     null for 30 s of writes, and at least 32 MiB
 * @param storeFailureTimeoutMs a primary group member that is silent for this long is presumed to
 *     have failed
 * @param authentication whether connections must present a credential
 * @param jvmOptions further JVM options by role; they follow and so override the built-in ones
 * @param postgres null if the database is the built-in store
 */
public record ClusterConfig(
    int formatVersion,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int clusterId,
    long publishedVersion,
    int copyCount,
    List<String> uncachedPrefixes,
    int primaryReadsPerS,
    int replicaReadsPerS,
    ByteSize cacheMemory,
    int cacheThreads,
    ByteSize storeHeap,
    @Nullable ByteSize storeMinLog,
    int storeFailureTimeoutMs,
    GatewayConfig gateway,
    boolean authentication,
    boolean tls,
    boolean faultInjection,
    Map<Role, List<String>> jvmOptions,
    @Nullable PostgresConfig postgres,
    List<MemberConfig> members) {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_DEFAULT_CACHE_THREADS = 8;

  public ClusterConfig {
    Limits.checkRange("format_version", formatVersion, 1, FORMAT_VERSION);
    Limits.checkRange("copy_count", copyCount, 1, Placement.MAX_PREFERENCE_COUNT);
    Limits.checkRange("primary_reads_per_s", primaryReadsPerS, 1, Integer.MAX_VALUE);
    Limits.checkRange("replica_reads_per_s", replicaReadsPerS, 1, Integer.MAX_VALUE);
    Limits.checkRange("cache_memory", cacheMemory.byteCount(), 2048, EntryStore.MAX_MEMORY_BYTES);
    Limits.checkRange("cache_threads", cacheThreads, 0, 16);
    Limits.checkRange("store_heap", storeHeap.byteCount(), 128L << 20, 1L << 43);
    if (storeMinLog != null) {
      Limits.checkRange("store_min_log", storeMinLog.byteCount(), 1L << 20, 1L << 43);
    }
    Limits.checkRange("store_failure_timeout_ms", storeFailureTimeoutMs, 50, 60_000);
    for (String prefix : uncachedPrefixes) {
      Limits.checkRange(
          "uncached_prefixes entry length", prefix.getBytes(UTF_8).length, 1, Limits.MAX_KEY_BYTES);
    }
    uncachedPrefixes = List.copyOf(uncachedPrefixes);
    jvmOptions = Map.copyOf(jvmOptions);
    members = List.copyOf(members);
    checkMembers(members, authentication);
    checkZones(members);
    if (postgres != null) {
      postgres.checkMembers(members);
    }
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Returns a builder that holds this configuration. */
  public Builder toBuilder() {
    return Json.parseKnownKeys(Json.formatCompact(this), Builder.class);
  }

  /** Checks what only the in-process server, whose database is not replicated, is exempt from. */
  public void checkPrimaryGroup() {
    int memberCount = getMembers(Role.PRIMARY_GROUP).size();
    if (postgres == null && memberCount != Topology.PRIMARY_GROUP_SIZE) {
      throw new IllegalArgumentException(
          "members has %d nodes with role=primary_group; the built-in store needs %d"
              .formatted(memberCount, Topology.PRIMARY_GROUP_SIZE));
    }
  }

  /** Returns the member, or throws {@link IllegalArgumentException}. */
  public MemberConfig getMember(String nodeId) {
    return findMember(nodeId)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "node_id=" + nodeId + " is not a member of the cluster"));
  }

  public Optional<MemberConfig> findMember(String nodeId) {
    return members.stream().filter(member -> member.id().equals(nodeId)).findFirst();
  }

  public List<MemberConfig> getMembers(Role role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  /** Returns the members' distinct zones, in the order of the file. */
  public List<String> listZones() {
    return members.stream().map(MemberConfig::zone).filter(Objects::nonNull).distinct().toList();
  }

  /** Returns the rows per second that a database instance with {@code role} may read. */
  public int getReadCapacity(Role role) {
    return role == Role.PRIMARY_GROUP ? primaryReadsPerS : replicaReadsPerS;
  }

  /** Returns the event loop count of a cache node whose host has {@code processorCount}. */
  public int computeCacheThreads(int processorCount) {
    if (cacheThreads > 0) {
      return cacheThreads;
    }
    List<String> hosts = members.stream().map(MemberConfig::host).toList();
    int nodesPerHost =
        getMembers(Role.CACHE).stream()
            .map(MemberConfig::host)
            .distinct()
            .mapToInt(host -> Collections.frequency(hosts, host))
            .max()
            .orElse(1);
    return Math.clamp(processorCount / nodesPerHost, 1, MAX_DEFAULT_CACHE_THREADS);
  }

  public boolean isLoopbackOnly() {
    return members.stream().allMatch(MemberConfig::isLoopbackOnly);
  }

  /** Returns this configuration with {@code member} added, or replacing the one with its id. */
  public ClusterConfig withMember(MemberConfig member) {
    var membersById = new LinkedHashMap<String, MemberConfig>();
    members.forEach(existing -> membersById.put(existing.id(), existing));
    membersById.put(member.id(), member);
    return toBuilder().members(List.copyOf(membersById.values())).build();
  }

  /** Also drops the settings that name the id, which a later member with that id would inherit. */
  public ClusterConfig withoutMember(String nodeId) {
    Builder builder = toBuilder();
    if (postgres != null) {
      builder.postgres(postgres.withoutReplica(nodeId));
    }
    return builder
        .gateway(gateway.withoutGateway(nodeId))
        .members(members.stream().filter(member -> !member.id().equals(nodeId)).toList())
        .build();
  }

  /** Returns the membership that applies until the database holds one. */
  public Membership toMembership() {
    var membershipMembers = new ArrayList<Member>();
    for (MemberConfig member : members) {
      if (!member.drained()) {
        membershipMembers.add(member.toMember());
      } else if (postgres != null && member.role() == Role.REPLICA) {
        // A drained standby can be promoted. In this role it gets requests only as the primary.
        membershipMembers.add(
            new Member(
                member.id(),
                Role.PRIMARY_GROUP,
                member.host(),
                member.port(),
                member.toLocation()));
      }
    }
    return new Membership(0, membershipMembers, copyCount);
  }

  public ReadPolicy toReadPolicy() {
    return new ReadPolicy(uncachedPrefixes);
  }

  private static void checkZones(List<MemberConfig> members) {
    List<String> ids =
        members.stream().filter(member -> member.zone() == null).map(MemberConfig::id).toList();
    if (!ids.isEmpty() && ids.size() < members.size()) {
      throw new IllegalArgumentException(
          "node_ids=" + ids + " have no zone; give all members a zone, or none");
    }
  }

  private static void checkMembers(List<MemberConfig> members, boolean authentication) {
    var ids = new HashSet<String>();
    var addresses = new HashSet<String>();
    var roles = EnumSet.noneOf(Role.class);
    for (MemberConfig member : members) {
      if (!member.drained()) {
        roles.add(member.role());
      }
      if (!ids.add(member.id())) {
        throw new IllegalArgumentException("members has id=" + member.id() + " twice");
      }
      for (int port : member.listPorts()) {
        if (!addresses.add(member.host() + ":" + port)) {
          throw new IllegalArgumentException(
              "port=%d of id=%s is used twice on host=%s"
                  .formatted(port, member.id(), member.host()));
        }
      }
      if (!authentication && !member.isLoopbackOnly()) {
        throw new IllegalArgumentException(
            "id=" + member.id() + " listens beyond loopback, which requires authentication=true");
      }
    }
    if (!roles.contains(Role.PRIMARY_GROUP)) {
      throw new IllegalArgumentException("members must include a node with role=primary_group");
    }
    if (roles.contains(Role.CACHE) && !roles.contains(Role.RELAY)) {
      throw new IllegalArgumentException(
          "members has role=cache, which requires a node with role=relay");
    }
  }

  /** Holds the defaults, for the configuration file and for programs alike. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  public static final class Builder {
    private int formatVersion = FORMAT_VERSION;
    private int clusterId;
    private long publishedVersion;
    private int copyCount = 2;

    @JsonSetter(nulls = Nulls.FAIL)
    private List<String> uncachedPrefixes = List.of();

    private int primaryReadsPerS = 30_000;
    private int replicaReadsPerS = 30_000;

    @JsonSetter(nulls = Nulls.FAIL)
    private ByteSize cacheMemory = ByteSize.ofMebibytes(256);

    private int cacheThreads;

    @JsonSetter(nulls = Nulls.FAIL)
    private ByteSize storeHeap = ByteSize.ofMebibytes(4096);

    @JsonSetter(nulls = Nulls.FAIL)
    private @Nullable ByteSize storeMinLog;

    private int storeFailureTimeoutMs = 300;

    @JsonSetter(nulls = Nulls.FAIL)
    private GatewayConfig gateway = GatewayConfig.DEFAULTS;

    private @Nullable Boolean authentication;
    private @Nullable Boolean tls;
    private boolean faultInjection;
    private @Nullable PostgresConfig postgres;

    @JsonSetter(nulls = Nulls.FAIL)
    private Map<Role, List<String>> jvmOptions = Map.of();

    @JsonSetter(nulls = Nulls.FAIL)
    private List<MemberConfig> members = List.of();

    private Builder() {}

    public Builder clusterId(int value) {
      clusterId = value;
      return this;
    }

    /** Only on PostgreSQL, because a backup of the built-in store has no removed prefixes. */
    public Builder generateClusterId() {
      return postgres == null ? this : clusterId(new SecureRandom().nextInt(1, Integer.MAX_VALUE));
    }

    public Builder publishedVersion(long value) {
      publishedVersion = value;
      return this;
    }

    public Builder copyCount(int value) {
      copyCount = value;
      return this;
    }

    public Builder uncachedPrefixes(List<String> value) {
      uncachedPrefixes = value;
      return this;
    }

    public Builder primaryReadsPerS(int value) {
      primaryReadsPerS = value;
      return this;
    }

    public Builder replicaReadsPerS(int value) {
      replicaReadsPerS = value;
      return this;
    }

    public Builder cacheMemory(ByteSize value) {
      cacheMemory = value;
      return this;
    }

    public Builder cacheThreads(int value) {
      cacheThreads = value;
      return this;
    }

    public Builder storeHeap(ByteSize value) {
      storeHeap = value;
      return this;
    }

    public Builder storeMinLog(@Nullable ByteSize value) {
      storeMinLog = value;
      return this;
    }

    public Builder storeFailureTimeoutMs(int value) {
      storeFailureTimeoutMs = value;
      return this;
    }

    /** The default is true. */
    public Builder authentication(boolean value) {
      authentication = value;
      return this;
    }

    /**
     * Unless {@link #authentication} was set, turns it off for the built-in store on loopback
     * without TLS. Call it after the other methods.
     */
    public Builder allowAnonymousLoopbackStore() {
      if (authentication == null) {
        authentication = isBeyondLoopback() || Boolean.TRUE.equals(tls) || postgres != null;
      }
      return this;
    }

    /** The default is true if any member listens beyond loopback. */
    public Builder tls(boolean value) {
      tls = value;
      return this;
    }

    public Builder gateway(GatewayConfig value) {
      gateway = value;
      return this;
    }

    public Builder faultInjection(boolean value) {
      faultInjection = value;
      return this;
    }

    public Builder jvmOptions(Map<Role, List<String>> value) {
      jvmOptions = value;
      return this;
    }

    public Builder postgres(PostgresConfig value) {
      postgres = value;
      return this;
    }

    public Builder members(List<MemberConfig> value) {
      members = value;
      return this;
    }

    public boolean hasAuthenticationSetting() {
      return authentication != null;
    }

    public boolean hasMembers() {
      return !members.isEmpty();
    }

    private boolean isBeyondLoopback() {
      return !members.stream().allMatch(MemberConfig::isLoopbackOnly);
    }

    public ClusterConfig build() {
      return new ClusterConfig(
          formatVersion,
          clusterId,
          publishedVersion,
          copyCount,
          uncachedPrefixes,
          primaryReadsPerS,
          replicaReadsPerS,
          cacheMemory,
          cacheThreads,
          storeHeap,
          storeMinLog,
          storeFailureTimeoutMs,
          gateway,
          Objects.requireNonNullElse(authentication, true),
          Objects.requireNonNullElse(tls, isBeyondLoopback()),
          faultInjection,
          jvmOptions,
          postgres,
          members);
    }
  }
}
