package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.failover.FailoverMachine.State;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Three servers, each with an origin that runs the production {@link FailoverMachine} and {@link
 * Observations}. Polls have random delays, origins pause and restart, and servers fail.
 */
final class FailoverSimulation {
  private static final Duration TICK = Duration.ofMillis(50);

  /** Within this time, each running origin has a poll of each server from after a change. */
  private static final Duration SETTLING_TIME =
      InstanceMonitor.POLL_TIMEOUT.plus(InstanceMonitor.POLL_INTERVAL).multipliedBy(2);

  private enum Health {
    RUNNING,
    STOPPED,
    SILENT
  }

  private static final class Server {
    Health health = Health.RUNNING;
    boolean isStandby = true;
    boolean needsConfirmation;
    long timeline = 1;
    String startTime;
    String confirmationTime = "";

    /** Rises at each promotion that needs no confirmation, and at each confirmation. */
    long termNumber;

    boolean isWritable() {
      return health == Health.RUNNING && !isStandby;
    }
  }

  private record Poll(Observation result, long endNanos) {}

  private final class Origin {
    final Instance instance;
    final Server server;
    final Observations observations = new Observations(instances);
    final FailoverMachine machine;
    final Map<Instance, Poll> polls = new HashMap<>();

    /** The checker's record of the latest primary that this origin has seen. */
    long highestTermNumber;

    long pausedUntilNanos;

    Origin(int index) {
      instance = instances.get(index);
      server = servers.get(index);
      machine = new FailoverMachine(instance, observations, null, clock);
      pausedUntilNanos = clock.readNanos();
    }

    void runTick() {
      for (Instance polled : instances) {
        Poll poll = polls.get(polled);
        if (poll != null && clock.readNanos() >= poll.endNanos) {
          observations.addObservation(polled, polls.remove(polled).result);
          recordTerm(poll.result);
        } else if (poll == null
            && clock.readNanos() % InstanceMonitor.POLL_INTERVAL.toNanos() == 0) {
          polls.put(polled, startPoll(servers.get(instances.indexOf(polled))));
        }
      }
      if (server.health != Health.RUNNING || (machine.isWritable() && !server.isWritable())) {
        machine.onFailure("connection lost");
      } else if (machine.isWritable() && !server.needsConfirmation) {
        machine.onRound(createPrimaryStatus(server));
      } else {
        machine.onRole(server.isStandby, server.needsConfirmation);
      }
    }

    private void recordTerm(Observation observation) {
      if (observation instanceof Observation.Reply reply
          && reply.primary() != null
          && !reply.needsConfirmation()) {
        highestTermNumber = Math.max(highestTermNumber, reply.primary().term().number());
      }
    }
  }

  private final long seed;
  private final Random random;
  private final FailoverMode mode;
  private final boolean keepsAssumption;
  private final ManualClock clock = new ManualClock();
  private final List<Instance> instances =
      IntStream.range(0, 3)
          .mapToObj(
              index ->
                  new Instance(
                      "node-" + index, new JdbcUrl("jdbc:postgresql://db" + index + "/shop"), true))
          .toList();
  private final List<Server> servers = List.of(new Server(), new Server(), new Server());
  private final List<Origin> origins = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private final Set<Problem> seenProblems = new HashSet<>();
  private Server primary = servers.getFirst();
  private boolean hasSynchronousStandbys = true;
  private long lastTimeline = 1;
  private long eventCount;

  /** The last change of a writable server or an origin. Changes of standbys do not count. */
  private long changedAtNanos;

  /** Without {@code keepsAssumption}, servers are also promoted or revived beside the primary. */
  FailoverSimulation(long seed, FailoverMode mode, boolean keepsAssumption) {
    this.seed = seed;
    this.random = new Random(seed);
    this.mode = mode;
    this.keepsAssumption = keepsAssumption;
    servers.forEach(this::restartServer);
    primary.isStandby = false;
    IntStream.range(0, servers.size()).forEach(index -> origins.add(new Origin(index)));
  }

  /** Injects faults, then leaves one primary, and returns every decision. */
  List<String> run() {
    for (int tickCount = 0; tickCount < 4000; tickCount++) {
      if (random.nextInt(25) == 0) {
        injectFault();
      }
      runTick();
    }
    repairServers();
    while (!isSettled()) {
      runTick();
    }
    assertThat(origins.get(servers.indexOf(primary)).machine.decideState().state())
        .as("LIVENESS at seed=%d", seed)
        .isEqualTo(State.PRIMARY);
    return trace;
  }

  Set<Problem> getSeenProblems() {
    return seenProblems;
  }

  private void runTick() {
    clock.advanceTime(TICK);
    var servedIds = new ArrayList<String>();
    for (Origin origin : origins) {
      if (clock.readNanos() >= origin.pausedUntilNanos) {
        checkFirstCallAfterPause(origin);
        origin.runTick();
        if (checkDecisions(origin) == State.PRIMARY) {
          servedIds.add(origin.instance.nodeId());
        }
      }
    }
    if (isSettled()) {
      assertThat(servedIds).as("TWO_PRIMARIES at seed=%d", seed).hasSizeLessThan(2);
    }
  }

  private void checkFirstCallAfterPause(Origin origin) {
    boolean hasOldPoll =
        instances.stream()
            .filter(other -> !other.equals(origin.instance))
            .map(other -> origin.observations.findObservation(other.nodeId()))
            .anyMatch(
                observation ->
                    observation == null
                        || observation
                            .startedAt()
                            .isOlderThan(FailoverMachine.MAX_OBSERVATION_AGE, clock));
    if (hasOldPoll) {
      assertThat(origin.machine.decideProbe(clock.readNanos()).state())
          .as("OUTDATED_POLL at seed=%d", seed)
          .isNotEqualTo(State.PRIMARY);
    }
  }

  private State checkDecisions(Origin origin) {
    FailoverMachine.Decision decision = origin.machine.decideProbe(clock.readNanos());
    FailoverMachine.Decision commit =
        origin.machine.decideCommit(clock.readNanos(), hasSynchronousStandbys);
    trace.add(decision.state() + "/" + commit.problem());
    if (commit.problem() != null) {
      seenProblems.add(commit.problem());
    }
    if (decision.state() == State.PRIMARY) {
      assertThat(origin.server.isWritable() && !origin.server.needsConfirmation)
          .as("UNCONFIRMED_PRIMARY at seed=%d", seed)
          .isTrue();
      assertThat(origin.server.termNumber)
          .as("REPLACED_PRIMARY at seed=%d", seed)
          .isGreaterThanOrEqualTo(origin.highestTermNumber);
      assertThat(commit.state() == State.PRIMARY)
          .as("ASYNCHRONOUS_COMMIT at seed=%d", seed)
          .isEqualTo(hasSynchronousStandbys);
    } else if (keepsAssumption && isSettled() && origin.server == primary) {
      assertThat(primary.isWritable() && !primary.needsConfirmation)
          .as("NEEDLESS_REFUSAL at seed=%d: %s", seed, decision)
          .isFalse();
    }
    return decision.state();
  }

  private boolean isSettled() {
    return clock.readNanos() - changedAtNanos > SETTLING_TIME.toNanos();
  }

  private void injectFault() {
    int index = random.nextInt(servers.size());
    Server server = servers.get(index);
    if (!server.isStandby) {
      markChange(Duration.ZERO);
    }
    switch (random.nextInt(10)) {
      case 0 -> server.health = Health.STOPPED;
      case 1 -> server.health = Health.SILENT;
      case 2, 3 -> reviveServer(server);
      case 4, 5 -> promoteServer(server);
      case 6 -> {
        if (server.isWritable() && server.needsConfirmation) {
          confirmServer(server);
        }
      }
      case 7 -> hasSynchronousStandbys = !hasSynchronousStandbys;
      case 8 -> {
        Duration pause = TICK.multipliedBy(random.nextInt(100));
        origins.get(index).pausedUntilNanos = clock.readNanos() + pause.toNanos();
        markChange(pause);
      }
      default -> {
        origins.set(index, new Origin(index));
        markChange(Duration.ZERO);
      }
    }
  }

  private void markChange(Duration duration) {
    changedAtNanos = Math.max(changedAtNanos, clock.readNanos() + duration.toNanos());
  }

  private void reviveServer(Server server) {
    if (server != primary && (keepsAssumption || random.nextBoolean())) {
      server.isStandby = true;
      server.needsConfirmation = false;
      server.timeline = primary.timeline;
    }
    restartServer(server);
  }

  private void promoteServer(Server server) {
    if (server.health == Health.RUNNING && server.isStandby) {
      if (keepsAssumption || random.nextBoolean()) {
        primary.health = random.nextBoolean() ? Health.STOPPED : Health.SILENT;
      }
      server.isStandby = false;
      server.needsConfirmation = mode == FailoverMode.MANUAL;
      // A server that has not seen the latest promotion chooses the same timeline.
      server.timeline = keepsAssumption || random.nextBoolean() ? ++lastTimeline : lastTimeline;
      if (!server.needsConfirmation) {
        server.termNumber = ++eventCount;
      }
      primary = server;
      markChange(Duration.ZERO);
    }
  }

  private void restartServer(Server server) {
    server.health = Health.RUNNING;
    server.startTime = Long.toString(++eventCount);
    server.confirmationTime = "";
  }

  private void confirmServer(Server server) {
    server.needsConfirmation = false;
    server.confirmationTime = Long.toString(++eventCount);
    server.termNumber = eventCount;
  }

  private void repairServers() {
    servers.forEach(server -> server.health = Health.SILENT);
    restartServer(primary);
    if (primary.needsConfirmation
        || servers.stream().anyMatch(server -> server.termNumber > primary.termNumber)) {
      confirmServer(primary);
    }
    markChange(Duration.ZERO);
  }

  private Poll startPoll(Server server) {
    ClockReading startedAt = ClockReading.of(clock);
    if (server.health != Health.RUNNING) {
      boolean isTimeout = server.health == Health.SILENT;
      return new Poll(
          new Observation.Failure(startedAt, server.health.name(), isTimeout),
          startedAt.nanos() + (isTimeout ? InstanceMonitor.POLL_TIMEOUT.toNanos() : 0));
    }
    var status =
        new ServerStatus(
            server.isStandby,
            server.timeline,
            server.startTime,
            1,
            true,
            new WalStreams(
                true,
                Set.of(),
                null,
                new WalStreams.Address("", 5432),
                server.isStandby ? new WalStreams.Receiver(server.startTime, null, null) : null));
    return new Poll(
        new Observation.Reply(
            startedAt,
            status,
            server.isStandby ? null : createPrimaryStatus(server),
            server.needsConfirmation),
        startedAt.nanos() + random.nextLong(InstanceMonitor.POLL_TIMEOUT.toNanos()));
  }

  private PrimaryStatus createPrimaryStatus(Server server) {
    return new PrimaryStatus(
        server.startTime,
        1,
        server.timeline,
        server.confirmationTime,
        new Term("shop", server.termNumber, server.termNumber - 1, server.termNumber),
        Successor.NONE,
        mode,
        hasSynchronousStandbys,
        0,
        Set.of(),
        false);
  }
}
