package dev.fencecache.benchmarks.store;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.transport.PortReservation;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** A local primary group with replicas and no other role. */
public final class StoreCluster implements AutoCloseable {
  private final PortReservation reservation;
  private final LocalCluster cluster;

  /**
   * Writes the configuration. Starts no process.
   *
   * @param separateAddresses whether each node gets its own loopback address, so that the nodes
   *     replicate as they do on separate hosts
   */
  public StoreCluster(
      Path dataDirectory,
      int replicaCount,
      ClusterConfig.Builder config,
      boolean separateAddresses) {
    var topology = new Topology(Topology.PRIMARY_GROUP_SIZE, replicaCount, 0, 0, 0);
    reservation = PortReservation.reserve(topology.countPorts());
    try {
      Iterator<Integer> ports = reservation.getPorts().iterator();
      config.members(
          separateAddresses
              ? topology.createMembers(StoreCluster::listAddresses, _ -> ports)
              : topology.createLoopbackMembers(ports));
      Deployment.save(new ClusterDirectory(dataDirectory).getConfigFile(), config.build());
      cluster = LocalCluster.open(dataDirectory, Lifetime.OWNED);
    } catch (RuntimeException e) {
      reservation.close();
      throw e;
    }
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public void close() {
    try (reservation) {
      cluster.close();
    }
  }

  private static List<String> listAddresses(Role role) {
    String prefix = role == Role.PRIMARY_GROUP ? "127.0.1." : "127.0.2.";
    return IntStream.rangeClosed(1, 254).mapToObj(number -> prefix + number).toList();
  }
}
