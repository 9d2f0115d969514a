package dev.fencecache.workload.monitor;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.workload.generator.LoadGenerator;
import dev.fencecache.workload.monitor.TcpSockets.Socket;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes between zones from the kernel's counters, so the figure depends on no metric of
 * the system under test. Each connection is counted at the end that opened it, which is the only
 * one whose peer address identifies a process. The runner's own connections and those of
 * PostgreSQL's standbys belong to no process of the run, and are not counted. Not thread-safe.
 */
public final class ZoneTraffic {
  private static final String METRIC = "cross_zone_bytes_total";
  private static final Set<String> STORE_ROLES =
      Set.of(MemberConfig.formatRole(Role.PRIMARY_GROUP), MemberConfig.formatRole(Role.REPLICA));

  /** A process of the run on this machine. */
  record Owner(long pid, String id, String role) {}

  private record Listener(String id, String role) {}

  private record SocketKey(long pid, String localAddress, InetSocketAddress peerAddress) {}

  private final Map<String, Integer> zonesById;
  private final Map<InetSocketAddress, Listener> listeners = new HashMap<>();
  private Map<SocketKey, Long> countedBytes = Map.of();
  private boolean excludesStoreReplication;

  public ZoneTraffic(Map<String, Integer> zonesById) {
    this.zonesById = zonesById;
  }

  /** Returns the bytes between zones per value byte returned, or null if either is not known. */
  public static @Nullable Double computeShare(ValueTable counters) {
    double valueBytes = counters.sumMetric(LoadGenerator.VALUE_BYTES_METRIC);
    double[] byteCounts =
        counters.getGroups().values().stream()
            .flatMap(group -> group.entrySet().stream())
            .filter(counter -> counter.getKey().startsWith(METRIC))
            .mapToDouble(Map.Entry::getValue)
            .toArray();
    return valueBytes == 0 || byteCounts.length == 0
        ? null
        : Arrays.stream(byteCounts).sum() / valueBytes;
  }

  /** Declares a port of {@code role} that is in the zone of the process {@code id}. */
  public void addListener(String host, int port, String id, String role) {
    listeners.put(new InetSocketAddress(host, port), new Listener(id, role));
  }

  /** Leaves out the connections among the built-in store's nodes. */
  public void excludeStoreReplication() {
    excludesStoreReplication = true;
  }

  /** Adds the bytes since the previous call to {@code increases}, by the roles of both ends. */
  void recordIncreases(List<Socket> sockets, List<Owner> owners, ValueTable increases) {
    var ownersByPid = new HashMap<Long, Owner>();
    owners.forEach(owner -> ownersByPid.put(owner.pid(), owner));
    var byteCounts = new HashMap<SocketKey, Long>();
    for (Socket socket : sockets) {
      Owner owner = ownersByPid.get(socket.pid());
      Listener listener = listeners.get(socket.peerAddress());
      if (owner == null || listener == null) {
        continue;
      }
      var key = new SocketKey(socket.pid(), socket.localAddress(), socket.peerAddress());
      byteCounts.put(key, socket.byteCount());
      long previousCount = countedBytes.getOrDefault(key, 0L);
      // A lower count is that of a new connection between the same addresses.
      long increase = socket.byteCount() - (socket.byteCount() < previousCount ? 0 : previousCount);
      increases.mergeValue(
          owner.role(),
          METRIC + "{to=" + listener.role() + "}",
          isCounted(owner, listener) ? (double) increase : 0,
          Double::sum);
    }
    countedBytes = byteCounts;
  }

  private boolean isCounted(Owner owner, Listener listener) {
    boolean replication =
        excludesStoreReplication
            && STORE_ROLES.contains(owner.role())
            && STORE_ROLES.contains(listener.role());
    return !replication && !Objects.equals(zonesById.get(owner.id()), zonesById.get(listener.id()));
  }
}
