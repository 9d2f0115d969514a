package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.failover.FailoverMachine.State;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Seeded sequences of stops, starts, promotions, confirmations, rebuilds and origin restarts on
 * three servers. The checker knows only the order of the operator's steps, and no term.
 *
 * <ul>
 *   <li>Neither an origin nor a command accepts a server once an origin that had seen a later
 *       primary has polled it.
 *   <li>Each accepts the latest primary while no other server is writable.
 * </ul>
 */
class TermSimulationTest {
  private static final int SEED_COUNT = 500;
  private static final int STEP_COUNT = 80;
  private static final List<Instance> INSTANCES =
      IntStream.range(0, 3)
          .mapToObj(
              index ->
                  new Instance(
                      "node-" + index, new JdbcUrl("jdbc:postgresql://db" + index + "/shop"), true))
          .toList();

  @ParameterizedTest
  @EnumSource
  void acceptsLatestPrimaryAndNoneThatIsKnownAsReplaced(FailoverMode mode) {
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new Simulation(seed, mode);
      IntStream.rangeClosed(1, STEP_COUNT).forEach(simulation::runStep);
      refusalCount += simulation.refusalCount;
    }
    assertThat(refusalCount).isGreaterThan(SEED_COUNT);
  }

  private static final class Server {
    final Instance instance;
    boolean isRunning = true;
    boolean isStandby = true;
    boolean needsConfirmation;
    long timeline = 1;
    String startTime;
    String confirmationTime = "";
    long termBase;
    Successor storedSuccessor = Successor.NONE;

    /** For the checker: the step that made it the primary. */
    int primaryStep;

    boolean isKnownAsReplaced;

    Server(Instance instance) {
      this.instance = instance;
      startTime = instance.nodeId();
    }

    boolean isWritable() {
      return isRunning && !isStandby;
    }
  }

  private static final class Origin {
    final Observations observations = new Observations(INSTANCES);
    boolean isPaused;

    /** For the checker: the highest {@link Server#primaryStep} that it has polled. */
    int latestPrimaryStep;
  }

  private static final class Simulation {
    final Random random;
    final FailoverMode mode;
    final ManualClock clock = new ManualClock();
    final List<Server> servers = INSTANCES.stream().map(Server::new).toList();
    final List<Origin> origins = new ArrayList<>(List.of(new Origin(), new Origin(), new Origin()));
    final StringBuilder trace;
    Server primary = servers.getFirst();
    int refusalCount;

    Simulation(int seed, FailoverMode mode) {
      this.random = new Random(seed);
      this.mode = mode;
      trace = new StringBuilder("seed=" + seed);
      primary.isStandby = false;
    }

    void runStep(int step) {
      int index = random.nextInt(servers.size());
      trace.append(", ").append(applyEvent(step, index)).append(' ').append(index);
      List<Origin> runningOrigins = origins.stream().filter(origin -> !origin.isPaused).toList();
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
      int event = random.nextInt(10);
      if (event == 0) {
        origins.set(index, new Origin());
        return "restart origin";
      } else if (event == 1) {
        origins.get(index).isPaused = !origins.get(index).isPaused;
        return "toggle pause of origin";
      } else if (event == 2 && server != primary && primary.isWritable()) {
        server.isStandby = true;
        server.needsConfirmation = false;
        server.timeline = primary.timeline;
        server.termBase = primary.termBase;
        server.storedSuccessor = primary.storedSuccessor;
        server.confirmationTime = "";
        return "rebuild";
      } else if (!server.isRunning) {
        server.isRunning = true;
        server.startTime = String.valueOf(step);
        server.confirmationTime = "";
        return "start";
      } else if (event > 5) {
        server.isRunning = false;
        return "stop";
      } else if (!server.isStandby) {
        server.needsConfirmation = false;
        server.confirmationTime = String.valueOf(step);
        startTerm(server, step);
        return "confirm";
      }
      server.isStandby = false;
      server.timeline++;
      server.needsConfirmation = mode == FailoverMode.MANUAL;
      if (!server.needsConfirmation) {
        startTerm(server, step);
      }
      return "promote";
    }

    /** As start_term in history.sql. Each server's clock is off by less than a step. */
    void startTerm(Server server, int step) {
      long clockMicros = step * 1000L + random.nextInt(500);
      server.termBase =
          Math.max(clockMicros, Math.max(server.termBase + 1, server.storedSuccessor.termNumber()));
      server.primaryStep = step;
      server.isKnownAsReplaced = false;
      primary = server;
    }

    void pollServers(Origin origin, boolean storesSuccessors) {
      var shuffledServers = new ArrayList<>(servers);
      Collections.shuffle(shuffledServers, random);
      for (Server server : shuffledServers) {
        origin.observations.addObservation(server.instance, createObservation(server));
        if (!server.isWritable() || !storesSuccessors) {
          continue;
        }
        Successor successor = origin.observations.findSuccessorToStore(createStatus(server));
        server.storedSuccessor = successor == null ? server.storedSuccessor : successor;
        if (!server.needsConfirmation) {
          server.isKnownAsReplaced |= server.primaryStep < origin.latestPrimaryStep;
          origin.latestPrimaryStep = Math.max(origin.latestPrimaryStep, server.primaryStep);
        }
      }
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
          assertThat(state).as("NEEDLESS_REFUSAL at %s", trace).isEqualTo(State.PRIMARY);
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
          new Term("shop", server.termBase + server.timeline),
          server.storedSuccessor,
          mode,
          true,
          0,
          Set.of(),
          false);
    }
  }
}
