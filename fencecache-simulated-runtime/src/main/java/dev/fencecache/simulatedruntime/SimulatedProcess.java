package dev.fencecache.simulatedruntime;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One incarnation of a process in a {@link SimulatedNetwork}. */
public final class SimulatedProcess implements NodeContext, Clock {
  private static final long WALL_CLOCK_START_MILLIS = 1_700_000_000_000L;
  private final SimulatedNetwork network;
  private final String id;
  private final RandomGenerator random;
  private final Metrics metrics = new Metrics();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final ArrayDeque<ScheduledTask> dueTasks = new ArrayDeque<>();
  // Arbitrary, like that of System.nanoTime, so that code comparing absolute readings fails.
  private long clockOriginNanos;
  private OptionalLong suspendedAtNanos = OptionalLong.empty();
  private InjectedFaults faults = InjectedFaults.NONE;
  private @Nullable ConnectionHandler listener;
  private double clockRate = 1;
  private long rateChangeTrueNanos;
  private long rateChangeLocalNanos;
  private boolean alive = true;
  private boolean paused;

  SimulatedProcess(SimulatedNetwork network, String id, RandomGenerator random) {
    this.network = network;
    this.id = id;
    this.random = random;
    this.clockOriginNanos = random.nextLong(-(1L << 50), 1L << 50);
  }

  /** Accepts connections, whose peers have every permission. */
  public void listen(ConnectionHandler handler) {
    listener = handler;
  }

  /** Replaces the faults. Messages to a blocked peer are held until it is unblocked, as by TCP. */
  public void setFaults(InjectedFaults faults) {
    this.faults = faults;
    List.copyOf(connections).forEach(SimulatedConnection::releaseHeldEvents);
  }

  /** Makes both clocks and later timers run at {@code rate} times true speed. */
  public void setClockRate(double rate) {
    rateChangeLocalNanos = readLocalNanos();
    rateChangeTrueNanos = network.getNowNanos();
    clockRate = rate;
  }

  /** Stops running tasks. Clocks advance and connections stay open. */
  public void pause() {
    paused = true;
  }

  /** Like {@link #pause}, but the monotonic clock also stops, as in a suspended machine. */
  public void suspend() {
    pause();
    if (suspendedAtNanos.isEmpty()) {
      suspendedAtNanos = OptionalLong.of(readLocalNanos());
    }
  }

  public void resume() {
    clockOriginNanos -= readLocalNanos() - suspendedAtNanos.orElse(readLocalNanos());
    suspendedAtNanos = OptionalLong.empty();
    paused = false;
    execute(() -> {});
  }

  /** Ends the process. Peers that it can reach see their connections close. */
  public void kill() {
    alive = false;
    network.removeProcess(this);
    List.copyOf(connections).forEach(SimulatedConnection::close);
    dueTasks.clear();
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  @Override
  public long readNanos() {
    return clockOriginNanos + readLocalNanos();
  }

  @Override
  public long readWallMillis() {
    return WALL_CLOCK_START_MILLIS + readLocalNanos() / 1_000_000 + faults.clockOffsetMillis();
  }

  @Override
  public String getNodeId() {
    return id;
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public Metrics getMetrics() {
    return metrics;
  }

  @Override
  public InjectedFaults getFaults() {
    return faults;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return network.scheduleAt(
        network.getNowNanos() + (long) Math.ceil(delayNanos / clockRate), this, task);
  }

  @Override
  public Connection connect(Member member, ConnectionHandler handler) {
    boolean routesByHost =
        network.findProcess(member.id()) == null && network.findProcess(member.host()) != null;
    SimulatedConnection connection =
        addConnection(routesByHost ? member.host() : member.id(), handler);
    connection.startHandshake();
    return connection;
  }

  /** Returns the accepting end of a new connection, or null if the process is not listening. */
  @Nullable SimulatedConnection acceptConnection(String peerId) {
    return listener == null ? null : addConnection(peerId, listener);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  void runTask(ScheduledTask task) {
    if (alive) {
      dueTasks.add(task);
    }
    while (!paused && !dueTasks.isEmpty()) {
      dueTasks.remove().run();
    }
  }

  private SimulatedConnection addConnection(String peerId, ConnectionHandler handler) {
    var connection = new SimulatedConnection(network, this, peerId, handler);
    connections.add(connection);
    return connection;
  }

  private long readLocalNanos() {
    return rateChangeLocalNanos
        + (long) ((network.getNowNanos() - rateChangeTrueNanos) * clockRate);
  }
}
