package dev.fencecache.simulator;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulator.check.Invariant;
import dev.fencecache.simulator.check.InvariantViolationException;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import dev.fencecache.simulator.cluster.UnreliableLinks;
import dev.fencecache.store.StoreCodec;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a cluster under a random workload and random faults, then checks its recovery. The run is a
 * pure function of the seed, the cache node count and the code.
 */
public final class Simulation {
  private static final Duration WARM_UP_DURATION = Duration.ofMillis(500);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(14);
  // Far above what any terminating run needs; reaching it means that some loop never ends.
  private static final long MAX_TASKS_PER_PROCESS = 1_000_000;

  private Simulation() {}

  /**
   * Runs one seed on the calling thread.
   *
   * @param cacheCount the number of cache nodes, or 0 to let the seed choose up to nine
   * @param tracePrinter receives a line for each message and fault, if not null
   */
  public static SimulationResult runSeed(
      long seed, int cacheCount, @Nullable Consumer<String> tracePrinter) {
    var random = new SplittableRandom(seed);
    ClusterPlan plan = PlanGenerator.drawPlan(new Choices(random.split()), cacheCount);
    if (tracePrinter != null) {
      tracePrinter.accept("seed=%d database=%s %s".formatted(seed, plan.database(), plan.shape()));
    }
    var cluster = new SimulatedCluster(plan, random.split());
    SimulatedNetwork network = cluster.getNetwork();
    var trace = new EventTrace(network, tracePrinter);
    var workload = new RandomWorkload(cluster, new Choices(random.split()));
    var injector = new FaultInjector(cluster, new Choices(random.split()), workload, trace);
    var messageCounter = new MessageCounter(workload.getKeys().getFirst().getSlot());
    cluster.getLinks().addInterceptor(trace);
    cluster.getLinks().addInterceptor(messageCounter);
    configureLinks(cluster.getLinks(), new Choices(random.split()));
    var permitWorkload = new PermitWorkload(cluster, new Choices(random.split()), workload);
    network.setMaxTaskCount(MAX_TASKS_PER_PROCESS * cluster.getProcessIds().size());

    InvariantViolationException violation = null;
    try {
      permitWorkload.start();
      runPhases(cluster, workload, injector);
      permitWorkload.checkEdits();
    } catch (InvariantViolationException e) {
      violation = e;
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      violation = new InvariantViolationException(Invariant.STATE_MACHINES_RUN, e.toString());
      violation.initCause(e);
    }

    Map<String, Long> counts = cluster.collectCounts();
    counts.putAll(permitWorkload.getCounts());
    counts.putAll(injector.getCounts());
    counts.putAll(messageCounter.getCounts());
    counts.put("simulation database " + plan.database().name().toLowerCase(Locale.ROOT), 1L);
    counts.put("simulation time_ms", network.getNowNanos() / 1_000_000);
    counts.put("simulation tasks", network.getTaskCount());
    return new SimulationResult(seed, violation, trace.getDigest(), counts);
  }

  private static void configureLinks(UnreliableLinks links, Choices choices) {
    links.setSmallBuffers(choices.drawChance(25));
    if (choices.drawChance(20)) {
      links.setCodec(StoreCodec.createCodec());
    }
  }

  private static void runPhases(
      SimulatedCluster cluster, RandomWorkload workload, FaultInjector injector) {
    workload.start();
    cluster.getNetwork().runFor(WARM_UP_DURATION);
    injector.start();
    cluster.getNetwork().runFor(FAULT_DURATION);
    injector.stop();
    // Held messages and paused processes now deliver their outdated state into a running workload.
    cluster.getNetwork().runFor(WARM_UP_DURATION);
    workload.stop();
    // A history change can have lost the latest member list, which an operator would commit again.
    cluster.publishMembership(cluster.getMembership().members());
    new RecoveryCheck(cluster, workload.getKeys().getFirst()).checkRecovery();
    cluster.checkRefusedWrites();
    cluster.checkReadCapacity();
  }
}
