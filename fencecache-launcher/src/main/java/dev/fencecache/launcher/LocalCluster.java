package dev.fencecache.launcher;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.node.StandaloneMain;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.transport.PortReservation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts, stops and observes the node processes of a cluster on this machine. It never restarts a
 * node by itself. Thread-safe: operations on different nodes run concurrently.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration FAULT_DELIVERY_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterDirectory directory;
  private final Deployment deployment;
  private final Lifetime lifetime;
  private final @Nullable PortReservation portReservation;
  private final AdminClient adminClient;
  private final Map<String, NodeProcess> processes = new LinkedHashMap<>();

  private LocalCluster(
      ClusterDirectory directory,
      Deployment deployment,
      Lifetime lifetime,
      @Nullable PortReservation portReservation) {
    this.directory = directory;
    this.deployment = deployment;
    this.lifetime = lifetime;
    this.portReservation = portReservation;
    this.adminClient = new AdminClient(deployment);
    var handles = new HashMap<String, ProcessHandle>();
    RunningNode.listAll().stream()
        .filter(node -> node.belongsTo(directory))
        .forEach(node -> handles.putIfAbsent(node.nodeId(), node.handle()));
    for (MemberConfig member : deployment.config().members()) {
      processes.put(member.id(), new NodeProcess(directory, member.id(), handles.get(member.id())));
    }
  }

  /**
   * Reserves loopback ports and writes the configuration and secrets of a new cluster. Starts no
   * process.
   *
   * @param settings everything but the members, which {@code topology} determines
   */
  public static LocalCluster create(
      Path dataDirectory, Topology topology, ClusterConfig.Builder settings, Lifetime lifetime) {
    var directory = new ClusterDirectory(dataDirectory);
    if (Files.exists(directory.getConfigFile())) {
      throw new IllegalArgumentException(
          "data_directory=" + directory.root() + " already holds a cluster");
    }
    PortReservation ports = PortReservation.reserve(topology.countPorts());
    try {
      var deployment =
          Deployment.createLocal(directory.root(), topology, settings, ports.getPorts());
      return new LocalCluster(directory, deployment, lifetime, ports);
    } catch (RuntimeException e) {
      ports.close();
      throw e;
    }
  }

  /**
   * Opens the cluster whose configuration file is in {@code dataDirectory} and adopts its running
   * processes. If the cluster spans several hosts, the caller starts only the nodes of this one.
   */
  public static LocalCluster open(Path dataDirectory, Lifetime lifetime) {
    var directory = new ClusterDirectory(dataDirectory);
    return new LocalCluster(directory, Deployment.load(directory.getConfigFile()), lifetime, null);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public Deployment getDeployment() {
    return deployment;
  }

  public ClusterConfig getConfig() {
    return deployment.config();
  }

  public List<String> getNodeIds() {
    return List.copyOf(processes.keySet());
  }

  public List<String> getNodeIds(Role role) {
    return getConfig().getMembers(role).stream().map(MemberConfig::id).toList();
  }

  /** Returns the node's process if it is running or paused. */
  public Optional<ProcessHandle> findProcess(String nodeId) {
    return getProcess(nodeId).findHandle();
  }

  /** Starts every node that is not running, and waits until all serve and there is a primary. */
  public void startAll(Duration timeout) {
    startNodes(getNodeIds());
    waitUntilServing(getNodeIds(), timeout);
    if (!Polling.waitUntil(timeout, () -> findLeader().isPresent())) {
      throw new IllegalStateException(
          "no primary was elected within timeout=" + timeout.toSeconds() + " s");
    }
  }

  /** Starts the node unless it is running. Does not wait until it serves. */
  public void startNode(String nodeId) {
    startNodes(List.of(nodeId));
  }

  /** Starts those of the nodes that are not running. Does not wait until they serve. */
  public void startNodes(List<String> nodeIds) {
    checkNodeIds(nodeIds);
    // The file marks the cluster as started, also if this command is interrupted.
    if (!Files.exists(directory.getProcessListFile())) {
      writeProcessList();
    }
    var pids = new ConcurrentHashMap<String, Long>();
    try {
      runConcurrently(
          nodeIds,
          nodeId -> {
            List<String> jvmOptions =
                JvmOptions.create(getConfig(), getConfig().getMember(nodeId).role());
            pids.put(nodeId, getProcess(nodeId).start(jvmOptions, lifetime));
          });
    } finally {
      ProcessList.recordPids(directory, getConfig().members(), pids);
    }
  }

  /** Throws {@link IllegalStateException}, with the end of its log, if a node exits or is late. */
  public void waitUntilServing(List<String> nodeIds, Duration timeout) {
    waitForState(nodeIds, EnumSet.of(NodeState.SERVING), timeout);
  }

  /** Like {@link #waitUntilServing}, but also accepts a node that still waits for other nodes. */
  public void waitUntilListening(List<String> nodeIds, Duration timeout) {
    waitForState(nodeIds, EnumSet.of(NodeState.STARTING, NodeState.SERVING), timeout);
  }

  private void waitForState(List<String> nodeIds, Set<NodeState> states, Duration timeout) {
    long startNanos = System.nanoTime();
    for (String nodeId : nodeIds) {
      boolean serving =
          Polling.waitUntil(
              timeout.minusNanos(System.nanoTime() - startNanos),
              () -> {
                if (fetchStatus(nodeId)
                    .filter(status -> states.contains(status.state()))
                    .isPresent()) {
                  return true;
                }
                nodeIds.forEach(this::checkRunning);
                return false;
              });
      if (!serving) {
        throw new IllegalStateException(
            "node_id=%s is not serving after timeout=%d s; %s"
                .formatted(nodeId, timeout.toSeconds(), getProcess(nodeId).describeLog()));
      }
    }
  }

  /** Stops the node gracefully with SIGTERM and waits for its exit. */
  public void stopNode(String nodeId) {
    if (findProcess(nodeId).isEmpty()) {
      checkNotStandalone(directory);
    }
    getProcess(nodeId).stop();
  }

  /**
   * Stops every node gracefully, and returns how many were running. It does not read the
   * configuration file, which may have been edited since they started.
   */
  public static long stopAll(ClusterDirectory directory) {
    List<NodeProcess> running =
        RunningNode.listAll().stream()
            .filter(node -> node.belongsTo(directory))
            .map(node -> new NodeProcess(directory, node.nodeId(), node.handle()))
            .toList();
    runConcurrently(running, NodeProcess::stop);
    return running.size();
  }

  /** Returns whether any node has files in the directory, or runs with it. */
  public static boolean isInUse(ClusterDirectory directory) {
    String[] nodeIds = directory.getNodesDirectory().toFile().list();
    return (nodeIds != null && Stream.of(nodeIds).anyMatch(directory::hasNodeFiles))
        || hasRunningNodes(directory);
  }

  public static boolean hasRunningNodes(ClusterDirectory directory) {
    return RunningNode.listAll().stream().anyMatch(node -> node.belongsTo(directory));
  }

  /** Throws {@link IllegalStateException} if one process runs all of the directory's nodes. */
  public static void checkNotStandalone(ClusterDirectory directory) {
    if (RunningNode.listAll().stream()
        .anyMatch(
            node -> node.nodeId().equals(StandaloneMain.PROCESS_ID) && node.belongsTo(directory))) {
      throw new IllegalStateException(
          "the cluster in data_directory=%s runs in one `standalone` process, whose nodes cannot be changed singly; stop it with `fencecache down`, and start them with `fencecache up`"
              .formatted(directory.root()));
    }
  }

  /** Returns whether nodes still run whose configuration file in the directory was deleted. */
  public static boolean hasOrphanedNodes(ClusterDirectory directory) {
    Path configFile = directory.getConfigFile();
    return Files.notExists(configFile)
        && RunningNode.listAll().stream()
            .anyMatch(
                node ->
                    node.belongsTo(directory) && node.configFile().equals(configFile.toString()));
  }

  /**
   * Throws {@link IllegalArgumentException} if {@link #isInUse}. A store member that has run in a
   * second cluster would outdate the other members of its own.
   */
  public static void checkUnused(ClusterDirectory directory) {
    if (hasOrphanedNodes(directory)) {
      throw new IllegalArgumentException(
          "file=%s was deleted, but its nodes still run; stop them with `fencecache down`"
              .formatted(directory.getConfigFile()));
    }
    if (isInUse(directory)) {
      throw new IllegalArgumentException(
          "data_directory=%s belongs to nodes of a cluster whose configuration is elsewhere; name that file with --config, or choose another directory"
              .formatted(directory.root()));
    }
  }

  /** Rewrites {@code cluster.json} for the current members. */
  public void writeProcessList() {
    ProcessList.recordPids(directory, getConfig().members(), Map.of());
  }

  /** Throws {@link IllegalArgumentException} unless each id is a member's. */
  public void checkNodeIds(List<String> nodeIds) {
    nodeIds.forEach(this::getProcess);
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killNode(String nodeId) {
    getProcess(nodeId).kill();
  }

  /** Deletes the files of a node that is not running. */
  public void wipeNode(String nodeId) {
    if (findProcess(nodeId).isPresent()) {
      throw new IllegalStateException("node_id=" + nodeId + " must be stopped before it is wiped");
    }
    FileOperations.deleteRecursively(directory.getNodeDirectory(nodeId));
  }

  /** Sends SIGSTOP. */
  public void pauseNode(String nodeId) {
    getProcess(nodeId).setPaused(true);
  }

  /** Sends SIGCONT, followed by the faults that were set during the pause. */
  public void resumeNode(String nodeId) {
    getProcess(nodeId).setPaused(false);
    if (getConfig().faultInjection()) {
      deliverFaults(nodeId);
    }
  }

  /**
   * Replaces the node's faults. A running node has applied them when this method returns, a paused
   * node receives them when it is resumed, and every later process of the node starts with them.
   */
  public void setFaults(String nodeId, InjectedFaults faults) {
    if (!getConfig().faultInjection()) {
      throw new IllegalStateException(
          "faults on node_id=" + nodeId + " require fault_injection=true");
    }
    getProcess(nodeId).setFaults(faults);
    deliverFaults(nodeId);
  }

  /** Returns the node's status, or nothing if it is down, paused or not answering. */
  public Optional<NodeStatus> fetchStatus(String nodeId) {
    return getProcess(nodeId).isResponsive()
        ? adminClient.fetchStatus(getConfig().getMember(nodeId)).join().filter(this::isOwnStatus)
        : Optional.empty();
  }

  /** Returns by node id the status of each local node that answers within {@code timeout}. */
  public Map<String, NodeStatus> fetchStatuses(Duration timeout) {
    return fetchStatuses(getConfig().members().stream(), timeout);
  }

  private Map<String, NodeStatus> fetchStatuses(Stream<MemberConfig> members, Duration timeout) {
    Map<String, NodeStatus> statuses =
        adminClient.fetchStatuses(
            members.filter(member -> getProcess(member.id()).isResponsive()).toList(), timeout);
    statuses.values().removeIf(status -> !isOwnStatus(status));
    return statuses;
  }

  /** Another process with the same id and credentials can hold the node's ports. */
  private boolean isOwnStatus(NodeStatus status) {
    return findProcess(status.id()).filter(process -> process.pid() == status.pid()).isPresent();
  }

  /** Returns the id of the primary. */
  public Optional<String> findLeader() {
    Stream<MemberConfig> origins =
        Stream.of(Role.PRIMARY_GROUP, Role.REPLICA)
            .flatMap(role -> getConfig().getMembers(role).stream());
    return NodeStatus.findPrimary(fetchStatuses(origins, Duration.ofSeconds(1)).values())
        .map(NodeStatus::id);
  }

  /** Kills the nodes if they are {@link Lifetime#OWNED}. The data directory is kept. */
  @Override
  public void close() {
    if (lifetime == Lifetime.OWNED) {
      runConcurrently(getNodeIds(), nodeId -> getProcess(nodeId).kill());
    }
    adminClient.close();
    if (portReservation != null) {
      portReservation.close();
    }
  }

  private NodeProcess getProcess(String nodeId) {
    return Objects.requireNonNull(processes.get(getConfig().getMember(nodeId).id()));
  }

  private void checkRunning(String nodeId) {
    if (findProcess(nodeId).isEmpty()) {
      throw new IllegalStateException(
          "node_id=" + nodeId + " exited; " + getProcess(nodeId).describeLog());
    }
  }

  private void deliverFaults(String nodeId) {
    NodeProcess process = getProcess(nodeId);
    // The admin port of a starting node refuses connections, so the request is repeated.
    boolean delivered =
        Polling.waitUntil(
            FAULT_DELIVERY_TIMEOUT,
            () -> {
              InjectedFaults faults = process.getFaults();
              return !process.isResponsive()
                  || (adminClient
                          .sendFaults(getConfig().getMember(nodeId), faults)
                          .handle((result, error) -> error == null)
                          .join()
                      && faults.equals(process.getFaults()));
            });
    if (!delivered) {
      throw new IllegalStateException(
          "node_id=" + nodeId + " did not accept its faults; " + process.describeLog());
    }
  }

  private static <T> void runConcurrently(List<T> nodes, Consumer<T> action) {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      nodes.stream()
          .map(node -> CompletableFuture.runAsync(() -> action.accept(node), executor))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
