package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.failover.FailoverMachine.State;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeded sequences of stops, starts, promotions, confirmations, rebuilds, origin restarts and stops
 * of the whole cluster on three servers. The checker knows only the order of the operator's steps
 * and which server was copied from which, and no term.
 *
 * <ul>
 *   <li>Neither an origin nor a command accepts a server once an origin that knows a later primary
 *       has polled it; see {@link Simulation#knowsLaterPrimary}.
 *   <li>Each accepts the latest primary while no other server is writable; see {@link
 *       Simulation#mustAcceptPrimary}.
 * </ul>
 */
class TermSimulationTest {
  private static final int SEED_COUNT = 500;
  private static final int STEP_COUNT = 80;
  private static final long STEP_MICROS = 1_000_000;
  private static final List<Instance> INSTANCES =
      IntStream.range(0, 3)
          .mapToObj(
              index ->
                  new Instance(
                      "node-" + index, new JdbcUrl("jdbc:postgresql://db" + index + "/shop"), true))
          .toList();

  enum Clocks {
    CORRECT,
    /** The first primary's term started on a clock that was a day ahead. */
    PAST_ERROR,
    /** Each server's clock has its own offset of up to the run's duration. */
    SKEWED
  }

  /**
   * For the checker: a promotion or a confirmation.
   *
   * @param parent the one whose data the server had; null for the first
   * @param isDated false for a promotion that no round has followed without a restart
   */
  private record Epoch(int step, @Nullable Epoch parent, boolean isDated) {
    boolean descendsFrom(Epoch other) {
      return parent != null && (parent.equals(other) || parent.descendsFrom(other));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MANUAL, CORRECT", "MANUAL, PAST_ERROR", "MANUAL, SKEWED",
    "FENCED, CORRECT", "FENCED, PAST_ERROR", "FENCED, SKEWED"
  })
  void acceptsLatestPrimaryAndNoneThatIsKnownAsReplaced(FailoverMode mode, Clocks clocks) {
    int refusalCount = 0;
    int acceptanceCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new Simulation(seed, mode, clocks);
      IntStream.rangeClosed(1, STEP_COUNT).forEach(simulation::runStep);
      refusalCount += simulation.refusalCount;
      acceptanceCount += simulation.acceptanceCount;
    }
    assertThat(refusalCount).isGreaterThan(SEED_COUNT);
    assertThat(acceptanceCount).isGreaterThan(SEED_COUNT);
  }

  private static final class Server {
    final Instance instance;
    boolean isRunning = true;
    boolean isStandby = true;
    boolean needsConfirmation;
    boolean isPromotedSinceStart;
    long timeline = 1;
    long acceptedTimeline = 1;
    String startTime;
    String confirmationTime = "";
    long clockOffsetMicros;
    long termBase;
    long knownTerm;
    long termStartMicros;
    Successor storedSuccessor = Successor.NONE;

    Epoch epoch = new Epoch(0, null, true);
    boolean isKnownAsReplaced;

    Server(Instance instance) {
      this.instance = instance;
      startTime = instance.nodeId();
    }

    boolean isWritable() {
      return isRunning && !isStandby;
    }

    void stop() {
      isRunning = false;
      isPromotedSinceStart = false;
    }

    void copyFrom(Server source) {
      isStandby = true;
      needsConfirmation = false;
      isPromotedSinceStart = false;
      confirmationTime = "";
      timeline = source.timeline;
      acceptedTimeline = source.acceptedTimeline;
      termBase = source.termBase;
      knownTerm = source.knownTerm;
      termStartMicros = source.termStartMicros;
      storedSuccessor = source.storedSuccessor;
      epoch = source.epoch;
    }

    /** As accept_timeline in history.sql. */
    void runRound(int step) {
      if (needsConfirmation) {
        return;
      }
      if (acceptedTimeline != timeline && isPromotedSinceStart) {
        startTerm(step * STEP_MICROS);
      }
      acceptedTimeline = timeline;
      if (isPromotedSinceStart && !epoch.isDated) {
        epoch = new Epoch(epoch.step, epoch.parent, true);
      }
    }

    /** As start_term in history.sql. */
    void startTerm(long micros) {
      acceptedTimeline = timeline;
      termStartMicros = micros + clockOffsetMicros;
      knownTerm = Math.max(termBase + timeline, storedSuccessor.termNumber());
      termBase = Math.max(termStartMicros, Math.max(termBase + 1000, storedSuccessor.termNumber()));
    }
  }

  private static final class Origin {
    final Observations observations = new Observations(INSTANCES);
    boolean isPaused;

    // The checker's record of what it has polled and accepted.
    final Set<Server> polledServers = new HashSet<>();
    final Map<Server, Epoch> writableEpochs = new HashMap<>();
    final Set<Epoch> polledEpochs = new HashSet<>();
    final Set<Epoch> acceptedEpochs = new HashSet<>();
  }

  private static final class Simulation {
    final Random random;
    final FailoverMode mode;
    final Clocks clocks;
    final ManualClock clock = new ManualClock();
    final List<Server> servers = INSTANCES.stream().map(Server::new).toList();
    final List<Origin> origins = new ArrayList<>(List.of(new Origin(), new Origin(), new Origin()));
    final StringBuilder trace;

    /** For the checker: those that any origin has polled, and has polled as the sole primary. */
    final Set<Epoch> polledEpochs = new HashSet<>();

    final Set<Epoch> soleEpochs = new HashSet<>();
    Server primary = servers.getFirst();
    boolean isClusterRunning = true;
    int refusalCount;
    int acceptanceCount;

    Simulation(int seed, FailoverMode mode, Clocks clocks) {
      this.random = new Random(seed);
      this.mode = mode;
      this.clocks = clocks;
      trace = new StringBuilder("seed=" + seed);
      primary.isStandby = false;
      primary.startTerm(clocks == Clocks.PAST_ERROR ? 86_400 * STEP_MICROS : 0);
      servers.stream().skip(1).forEach(server -> server.copyFrom(primary));
      if (clocks == Clocks.SKEWED) {
        servers.forEach(
            server -> server.clockOffsetMicros = random.nextLong(STEP_COUNT * STEP_MICROS));
      }
    }

    void runStep(int step) {
      int index = random.nextInt(servers.size());
      trace.append(", ").append(applyEvent(step, index)).append(' ').append(index);
      List<Origin> runningOrigins =
          origins.stream().filter(origin -> isClusterRunning && !origin.isPaused).toList();
      if (!runningOrigins.isEmpty()) {
        servers.stream().filter(Server::isWritable).forEach(server -> server.runRound(step));
      }
      // The second pass stores what the first has shown, and the third reads it.
      for (int pass = 0; pass < 3; pass++) {
        runningOrigins.forEach(origin -> pollServers(origin, /* storesSuccessors= */ true));
      }
      runningOrigins.forEach(this::checkDecisions);
      var command = new Origin();
      pollServers(command, /* storesSuccessors= */ false);
      checkDecisions(command);
    }

    String applyEvent(int step, int index) {
      Server server = servers.get(index);
      int event = random.nextInt(11);
      if (event == 0) {
        origins.set(index, new Origin());
        return "restart origin";
      } else if (event == 1) {
        origins.get(index).isPaused = !origins.get(index).isPaused;
        return "toggle pause of origin";
      } else if (event == 10) {
        isClusterRunning = !isClusterRunning;
        origins.replaceAll(_ -> new Origin());
        return isClusterRunning ? "start cluster" : "stop cluster";
      } else if (event == 2 && server != primary && primary.isWritable()) {
        server.copyFrom(primary);
        return "rebuild";
      } else if (!server.isRunning) {
        server.isRunning = true;
        server.startTime = String.valueOf(step);
        server.confirmationTime = "";
        return "start";
      } else if (event > 5) {
        server.stop();
        return "stop";
      } else if (!server.isStandby) {
        server.needsConfirmation = false;
        server.confirmationTime = String.valueOf(step);
        server.startTerm(step * STEP_MICROS);
        setPrimary(server, new Epoch(step, server.epoch, true));
        return "confirm";
      }
      server.isStandby = false;
      server.timeline++;
      server.needsConfirmation = mode == FailoverMode.MANUAL;
      server.isKnownAsReplaced = false;
      if (!server.needsConfirmation) {
        setPrimary(server, new Epoch(step, server.epoch, false));
        server.isPromotedSinceStart = true;
      }
      return "promote";
    }

    void setPrimary(Server server, Epoch epoch) {
      // Without a restart, its first round would look like a new promotion.
      if (primary.isPromotedSinceStart && !primary.epoch.isDated) {
        primary.stop();
      }
      server.epoch = epoch;
      server.isKnownAsReplaced = false;
      primary = server;
    }

    void pollServers(Origin origin, boolean storesSuccessors) {
      var shuffledServers = new ArrayList<>(servers);
      Collections.shuffle(shuffledServers, random);
      for (Server server : shuffledServers) {
        origin.observations.addObservation(server.instance, createObservation(server));
        if (!storesSuccessors) {
          continue;
        }
        recordPoll(origin, server);
        if (!server.isWritable()) {
          continue;
        }
        Successor successor = origin.observations.findSuccessorToStore(createStatus(server));
        server.storedSuccessor = successor == null ? server.storedSuccessor : successor;
      }
    }

    void recordPoll(Origin origin, Server server) {
      origin.writableEpochs.remove(server);
      if (server.isWritable() && !server.needsConfirmation) {
        origin.writableEpochs.put(server, server.epoch);
        origin.polledEpochs.add(server.epoch);
        polledEpochs.add(server.epoch);
        server.isKnownAsReplaced |= knowsLaterPrimary(origin, server.epoch);
      }
      origin.polledServers.add(server);
      if (origin.polledServers.size() == servers.size() && origin.writableEpochs.size() == 1) {
        soleEpochs.addAll(origin.writableEpochs.values());
      }
    }

    /** A descendant counts whatever the clocks show. */
    boolean knowsLaterPrimary(Origin origin, Epoch epoch) {
      return origin.polledEpochs.stream().anyMatch(polled -> polled.descendsFrom(epoch))
          || origin.acceptedEpochs.stream()
              .filter(accepted -> accepted.isDated && accepted.step > epoch.step)
              .anyMatch(
                  accepted ->
                      clocks == Clocks.CORRECT
                          || (clocks == Clocks.PAST_ERROR
                              && epoch.isDated
                              && epoch.equals(findSingleFork(accepted))));
    }

    /** The exceptions are the limits in journal/postgres-terms.md. */
    boolean mustAcceptPrimary() {
      Epoch epoch = primary.epoch;
      if (listUnrelatedEpochs(epoch).isEmpty() || (epoch.isDated && clocks == Clocks.CORRECT)) {
        return true;
      }
      Epoch fork = findSingleFork(epoch);
      return epoch.isDated
          && fork != null
          && (clocks == Clocks.PAST_ERROR ? fork.isDated : !soleEpochs.contains(fork));
    }

    List<Epoch> listUnrelatedEpochs(Epoch epoch) {
      return polledEpochs.stream()
          .filter(polled -> !polled.equals(epoch) && !epoch.descendsFrom(polled))
          .toList();
    }

    /** Returns the only unrelated epoch, if it is a child of an ancestor of {@code epoch}. */
    @Nullable Epoch findSingleFork(Epoch epoch) {
      List<Epoch> unrelated = listUnrelatedEpochs(epoch);
      Epoch parent = unrelated.size() == 1 ? unrelated.getFirst().parent : null;
      return parent != null && epoch.descendsFrom(parent) ? unrelated.getFirst() : null;
    }

    void checkDecisions(Origin origin) {
      for (Server server : servers.stream().filter(Server::isWritable).toList()) {
        var machine = new FailoverMachine(server.instance, origin.observations, null, clock);
        machine.onRole(/* isStandby= */ false, server.needsConfirmation);
        machine.onRound(createStatus(server));
        State state = machine.decideCommit(clock.readNanos(), /* isSynchronous= */ true).state();
        if (server.isKnownAsReplaced) {
          refusalCount++;
          assertThat(state).as("REPLACED_PRIMARY at %s", trace).isEqualTo(State.REFUSING);
        } else if (server == primary && servers.stream().noneMatch(this::contradictsPrimary)) {
          if (mustAcceptPrimary()) {
            acceptanceCount++;
            assertThat(state).as("NEEDLESS_REFUSAL at %s", trace).isEqualTo(State.PRIMARY);
          }
          if (state == State.PRIMARY) {
            origin.acceptedEpochs.add(server.epoch);
          }
        }
      }
    }

    boolean contradictsPrimary(Server other) {
      return other != primary
          && other.isRunning
          && (!other.isStandby
              || (mode == FailoverMode.MANUAL && other.timeline > primary.timeline));
    }

    Observation createObservation(Server server) {
      if (!server.isRunning) {
        return new Observation.Failure(ClockReading.of(clock), "stopped", false);
      }
      var streams = new WalStreams(true, Set.of(), null, new WalStreams.Address("", 5432), null);
      return new Observation.Reply(
          ClockReading.of(clock),
          new ServerStatus(server.isStandby, server.timeline, server.startTime, 1, true, streams),
          server.isStandby ? null : createStatus(server),
          server.needsConfirmation);
    }

    PrimaryStatus createStatus(Server server) {
      return new PrimaryStatus(
          server.startTime,
          1,
          server.timeline,
          server.confirmationTime,
          new Term(
              "shop", server.termBase + server.timeline, server.knownTerm, server.termStartMicros),
          server.storedSuccessor,
          mode,
          true,
          0,
          Set.of(),
          false);
    }
  }
}
