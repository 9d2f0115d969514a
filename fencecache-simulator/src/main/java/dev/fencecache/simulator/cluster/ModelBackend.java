package dev.fencecache.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulatedruntime.database.PositionModel;
import dev.fencecache.simulatedruntime.database.SimulatedDatabase;
import dev.fencecache.simulatedruntime.database.SimulatedDatabaseGroup;
import dev.fencecache.simulator.check.AnswerChecker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** A backend over the simulated database, which has exact or inexact positions. */
final class ModelBackend implements DatabaseBackend {
  private final SimulatedNetwork network;
  private final ClusterPlan plan;
  private final RandomGenerator random;
  private final AnswerChecker checker;
  private final SimulatedDatabaseGroup group;
  private final Map<String, SimulatedDatabase> instances = new HashMap<>();

  ModelBackend(
      SimulatedNetwork network, ClusterPlan plan, RandomGenerator random, AnswerChecker checker) {
    this.network = network;
    this.plan = plan;
    this.random = random;
    this.checker = checker;
    this.group =
        new SimulatedDatabaseGroup(network, PositionModel.valueOf(plan.database().name()), random);
    checker.addHistory(group.getHistory(), network.getNowNanos());
  }

  @Override
  public Instance openInstance(SimulatedProcess process, Role role, Membership membership) {
    SimulatedDatabase database = group.openInstance(process, role, plan.origin().readsPerSecond());
    long maxLatencyNanos = plan.maxDatabaseLatency().toNanos();
    database.setLatency(() -> random.nextLong(maxLatencyNanos + 1));
    instances.put(process.getNodeId(), database);
    return new Instance(database, UnaryOperator.identity());
  }

  @Override
  public LogPosition getHead() {
    return group.getHead();
  }

  @Override
  public String getPrimaryId() {
    return requireNonNull(group.getPrimaryId());
  }

  @Override
  public void setPrimaryId(String primaryId) {
    group.setPrimaryId(primaryId);
  }

  @Override
  public void setIsolated(String nodeId, boolean isolated) {
    requireNonNull(instances.get(nodeId)).setIsolated(isolated);
  }

  @Override
  public void commitWrites(List<Write> writes) {
    group.commitWrites(writes);
  }

  @Override
  public void commitBulkWrites(List<Write> writes) {
    group.commitBulkWrites(writes);
  }

  @Override
  public void truncateLog() {
    group.truncateLog();
  }

  @Override
  public List<String> startNewHistory() {
    long position =
        Math.max(0, getHead().position() - (random.nextInt(3) == 0 ? 0 : random.nextInt(30)));
    if (random.nextInt(3) == 0) {
      group.forkHistory(position);
    } else {
      group.continueHistory(position);
    }
    checker.addHistory(group.getHistory(), network.getNowNanos());
    return List.of();
  }

  @Override
  public Backup createBackup() {
    long position = group.sequenceWrites().position();
    return () -> {
      group.continueHistory(position);
      checker.addHistory(group.getHistory(), network.getNowNanos());
      return List.of();
    };
  }
}
