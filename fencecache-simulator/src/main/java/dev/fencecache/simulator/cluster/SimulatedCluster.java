package dev.fencecache.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.metrics.MetricId;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.cache.CacheNode;
import dev.fencecache.server.origin.Origin;
import dev.fencecache.server.relay.Relay;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.check.AnswerChecker;
import dev.fencecache.simulator.check.Invariant;
import dev.fencecache.simulator.check.InvariantViolationException;
import dev.fencecache.simulator.check.PermitChecker;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production state machines of every role, on one simulated network. */
public final class SimulatedCluster {
  private static final String CLIENT_PREFIX = "client-";

  private final ClusterPlan plan;
  private final SimulatedNetwork network;
  private final UnreliableLinks links;
  private final AnswerChecker answers = new AnswerChecker();
  private final DatabaseBackend backend;
  private final Signer signer = new Signer(new byte[Signer.SECRET_BYTES]);
  // Each node restarts with the membership that it was first started with, as from a configuration
  // file.
  private final Map<String, Membership> configuredMemberships = new LinkedHashMap<>();
  private final Map<String, SimulatedClient> clients = new TreeMap<>();
  private final Map<String, Supplier<Membership>> membershipSuppliers = new HashMap<>();
  private final Map<String, Database> databases = new HashMap<>();
  private final Map<String, Long> endedProcessCounts = new TreeMap<>();
  private int zoneCount;
  private Membership membership;
  private ReadPolicy readPolicy = ReadPolicy.CACHE_ALL;

  /** Starts every process of {@code plan}. */
  public SimulatedCluster(ClusterPlan plan, SplittableRandom random) {
    this.plan = plan;
    this.network = new SimulatedNetwork(random.nextLong());
    this.links = new UnreliableLinks(random.split());
    this.backend =
        plan.database() == DatabaseKind.STORE
            ? new StoreBackend(network, plan, random.split(), answers)
            : new ModelBackend(network, plan, random.split(), answers);
    this.zoneCount = plan.shape().zoneCount();
    this.membership = createMembership(plan.shape());
    network.setLinkBehavior(links);
    links.addInterceptor(new MessageChecker(answers));
    backend.setPrimaryId(membership.members().getFirst().id());
    membership.members().forEach(member -> configuredMemberships.put(member.id(), membership));
    for (int number = 1; number <= plan.shape().clientCount(); number++) {
      configuredMemberships.put(CLIENT_PREFIX + number, membership);
    }
    getProcessIds().forEach(this::startProcess);
  }

  public static Member createMember(Role role, int number) {
    String prefix = role == Role.PRIMARY_GROUP ? "primary" : role.name().toLowerCase(Locale.ROOT);
    return new Member(prefix + "-" + number, role, prefix + "-" + number, 1);
  }

  public ClusterPlan getPlan() {
    return plan;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public UnreliableLinks getLinks() {
    return links;
  }

  public DatabaseBackend getBackend() {
    return backend;
  }

  public Membership getMembership() {
    return membership;
  }

  /** Returns the ids of all nodes and clients, whether or not they are running. */
  public List<String> getProcessIds() {
    return List.copyOf(configuredMemberships.keySet());
  }

  public List<String> getNodeIds(Role role) {
    return membership.getMembers(role).stream().map(Member::id).toList();
  }

  /** Returns the latest incarnation of each client. */
  public List<SimulatedClient> getClients() {
    return List.copyOf(clients.values());
  }

  /** Returns the database instance of the latest incarnation of an origin. */
  public Database getDatabase(String id) {
    return requireNonNull(databases.get(id));
  }

  /** Returns the membership of the latest incarnation of a node. */
  public Membership getNodeMembership(String id) {
    return requireNonNull(membershipSuppliers.get(id)).get();
  }

  public Optional<SimulatedProcess> findProcess(String id) {
    return Optional.ofNullable(network.findProcess(id));
  }

  /** Starts the process with empty memory, unless it is running or has been removed. */
  public void startProcess(String id) {
    Membership configuredMembership = configuredMemberships.get(id);
    if (configuredMembership == null || network.findProcess(id) != null) {
      return;
    }
    SimulatedProcess process = network.startProcess(id);
    configuredMembership
        .findMember(id)
        .ifPresentOrElse(
            member -> startNode(process, member.role(), configuredMembership),
            () -> startClient(process, configuredMembership));
  }

  public void killProcess(String id) {
    findProcess(id)
        .ifPresent(
            process -> {
              addCounts(process, endedProcessCounts);
              process.kill();
            });
  }

  /** Starts {@code member} and commits a member list that has it. */
  public void addMember(Member member) {
    publishMembership(Stream.concat(membership.members().stream(), Stream.of(member)).toList());
    configuredMemberships.putIfAbsent(member.id(), membership);
    startProcess(member.id());
  }

  /** Commits a member list without {@code member}, whose process keeps running. */
  public void removeMember(Member member) {
    publishMembership(
        membership.members().stream().filter(other -> !other.equals(member)).toList());
  }

  /** Commits {@code members} as the next version of the member list. */
  public void publishMembership(List<Member> members) {
    membership =
        new Membership(
            membership.version() + 1,
            members.stream().map(this::locateMember).toList(),
            membership.copyCount());
    byte[] row = MembershipCodec.encodeRow(new MembershipRow(membership, readPolicy));
    backend.commitWrites(List.of(new Write(Membership.ROW_KEY, row, Write.ANY_VERSION)));
  }

  /** Moves the members into {@code newCount} zones. A client keeps its zone until it restarts. */
  public void publishZones(int newCount) {
    zoneCount = newCount;
    publishMembership(membership.members());
  }

  /** Returns the ids of the nodes and clients in the zone of the process {@code id}. */
  public List<String> listZoneProcessIds(String id) {
    return getProcessIds().stream()
        .filter(other -> findLocation(other).equals(findLocation(id)))
        .toList();
  }

  /** Each role's processes take the zones in turn. */
  private Location findLocation(String id) {
    if (zoneCount == 0) {
      return Location.UNKNOWN;
    }
    int number = Integer.parseInt(id.substring(id.lastIndexOf('-') + 1));
    return new Location("zone-" + ((number - 1) % zoneCount + 1));
  }

  private Member locateMember(Member member) {
    return new Member(
        member.id(), member.role(), member.host(), member.port(), findLocation(member.id()));
  }

  public void publishUncachedPrefixes(List<String> prefixes) {
    readPolicy = new ReadPolicy(prefixes);
    publishMembership(membership.members());
  }

  /**
   * Returns the sum of each counter over all incarnations of a role's processes, under names such
   * as {@code cache fills_total outcome stored}.
   */
  public Map<String, Long> collectCounts() {
    var counts = new TreeMap<>(endedProcessCounts);
    getProcessIds().forEach(id -> findProcess(id).ifPresent(process -> addCounts(process, counts)));
    return counts;
  }

  public PermitChecker createPermitChecker() {
    return new PermitChecker(answers);
  }

  public void checkRefusedWrites() {
    answers.checkRefusedWrites();
  }

  public void checkReadCapacity() {
    collectCounts()
        .forEach(
            (name, count) -> {
              if (name.endsWith("over_capacity_reads_total") && count > 0) {
                throw new InvariantViolationException(
                    Invariant.READ_CAPACITY_IS_RESPECTED, name + "=" + count);
              }
            });
  }

  private static void addCounts(SimulatedProcess process, Map<String, Long> counts) {
    String role = process.getNodeId().substring(0, process.getNodeId().indexOf('-'));
    for (var entry : process.getMetrics().getCounters().entrySet()) {
      MetricId id = entry.getKey();
      String name = (role + " " + id.name() + " " + String.join(" ", id.labels())).strip();
      counts.merge(name, entry.getValue().getCount(), Long::sum);
    }
  }

  private void startNode(SimulatedProcess process, Role role, Membership configuredMembership) {
    if (role == Role.CACHE) {
      var cache = new CacheNode(process, configuredMembership, signer, plan.cache());
      process.listen(cache);
      membershipSuppliers.put(process.getNodeId(), cache::getMembership);
      cache.start();
    } else if (role == Role.RELAY) {
      var relay = new Relay(process, configuredMembership, plan.relay());
      process.listen(relay);
      membershipSuppliers.put(process.getNodeId(), relay::getMembership);
      relay.start();
    } else {
      DatabaseBackend.Instance instance = backend.openInstance(process, role, configuredMembership);
      var origin =
          new Origin(process, configuredMembership, instance.database(), signer, plan.origin());
      databases.put(process.getNodeId(), instance.database());
      process.listen(instance.handlerWrapper().apply(origin));
      membershipSuppliers.put(process.getNodeId(), origin::getMembership);
      origin.start();
    }
  }

  private void startClient(SimulatedProcess process, Membership configuredMembership) {
    var engine =
        new ClientEngine(
            process,
            configuredMembership.members(),
            plan.client().withLocation(findLocation(process.getNodeId())));
    clients.put(process.getNodeId(), new SimulatedClient(network, process, engine, answers));
    engine.start();
  }

  private Membership createMembership(ClusterPlan.Shape shape) {
    var counts = new EnumMap<Role, Integer>(Role.class);
    counts.put(Role.PRIMARY_GROUP, ClusterPlan.PRIMARY_GROUP_SIZE);
    counts.put(Role.REPLICA, shape.replicaCount());
    counts.put(Role.RELAY, shape.relayCount());
    counts.put(Role.CACHE, shape.cacheCount());
    var members = new ArrayList<Member>();
    counts.forEach(
        (role, count) ->
            IntStream.rangeClosed(1, count)
                .forEach(number -> members.add(locateMember(createMember(role, number)))));
    return new Membership(0, members, shape.copyCount());
  }
}
