package dev.fencecache.server.origin;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.relay.Relay;
import dev.fencecache.server.relay.RelaySettings;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulatedruntime.database.PositionModel;
import dev.fencecache.simulatedruntime.database.SimulatedDatabase;
import dev.fencecache.simulatedruntime.database.SimulatedDatabaseGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Three primary group members, one replica and two relays in simulated time. */
public final class OriginCluster {
  public static final double READS_PER_SECOND = 1000;
  public final SimulatedNetwork network = new SimulatedNetwork(1);
  public final Signer signer = new Signer(new byte[Signer.SECRET_BYTES]);
  public final Membership membership =
      new Membership(
          0,
          List.of(
              createMember("primary-1", Role.PRIMARY_GROUP),
              createMember("primary-2", Role.PRIMARY_GROUP),
              createMember("primary-3", Role.PRIMARY_GROUP),
              createMember("replica-1", Role.REPLICA),
              createMember("relay-1", Role.RELAY),
              createMember("relay-2", Role.RELAY)),
          1);
  public final SimulatedProcess client = network.startProcess("client-1");
  public final SimulatedDatabaseGroup group;
  public final Map<String, SimulatedDatabase> databases = new HashMap<>();
  public final Map<String, Origin> origins = new HashMap<>();

  public OriginCluster(PositionModel model) {
    group = new SimulatedDatabaseGroup(network, model, new SplittableRandom(1));
    group.setPrimaryId("primary-1");
    membership.getMembers(Role.PRIMARY_GROUP).forEach(member -> startOrigin(member, membership));
    membership.getMembers(Role.REPLICA).forEach(member -> startOrigin(member, membership));
    runMillis(200);
  }

  public Relay startRelay(String id, RelaySettings settings) {
    SimulatedProcess process = network.startProcess(id);
    var relay = new Relay(process, membership, settings);
    process.listen(relay);
    relay.start();
    runMillis(200);
    return relay;
  }

  public void startRelays() {
    startRelay("relay-1", RelaySettings.DEFAULTS);
    startRelay("relay-2", RelaySettings.DEFAULTS);
  }

  public void runMillis(long millis) {
    network.runFor(Duration.ofMillis(millis));
  }

  public Receipt commitRow(String key) {
    return group.commitWrites(List.of(new Write(Key.of(key), new byte[] {1}, Write.ANY_VERSION)));
  }

  public RecordingPeer connectPeer(String id) {
    return new RecordingPeer(client, membership.findMember(id).orElseThrow());
  }

  public long getCount(String id, String name, String... labels) {
    return network.findProcess(id).getMetrics().getCounter(name, labels).getCount();
  }

  public void blockPeer(String senderId, String receiverId) {
    network
        .findProcess(senderId)
        .setFaults(new InjectedFaults(Set.of(receiverId), 0, 0, 0, InjectedFaults.UNTHROTTLED));
  }

  static byte[] encodeRow(Membership membership, String... uncachedPrefixes) {
    return MembershipCodec.encodeRow(
        new MembershipRow(membership, new ReadPolicy(List.of(uncachedPrefixes))));
  }

  void startOrigin(Member member, Membership configuredMembership) {
    SimulatedProcess process = network.startProcess(member.id());
    SimulatedDatabase database = group.openInstance(process, member.role(), READS_PER_SECOND);
    var settings = OriginSettings.DEFAULTS.withReadsPerSecond(READS_PER_SECOND);
    var origin = new Origin(process, configuredMembership, database, signer, settings);
    databases.put(member.id(), database);
    origins.put(member.id(), origin);
    process.listen(origin);
    origin.start();
  }

  private static Member createMember(String id, Role role) {
    return new Member(id, role, id, 1);
  }
}
