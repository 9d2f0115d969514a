package dev.fencecache.simulator.cluster;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.check.AnswerChecker;
import dev.fencecache.simulator.check.SessionChecker;
import java.util.List;
import java.util.function.Consumer;

/** One incarnation of a client process. */
public final class SimulatedClient {
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final ClientEngine engine;
  private final AnswerChecker answers;
  private final long startedAtNanos;
  private final Counter checkedReadCounter;
  private int pendingCallCount;

  SimulatedClient(
      SimulatedNetwork network,
      SimulatedProcess process,
      ClientEngine engine,
      AnswerChecker answers) {
    this.network = network;
    this.process = process;
    this.engine = engine;
    this.answers = answers;
    this.startedAtNanos = network.getNowNanos();
    this.checkedReadCounter = process.getMetrics().getCounter("checked_reads_total");
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public int getPendingCallCount() {
    return pendingCallCount;
  }

  public CheckedSession openSession() {
    return wrapSession(engine.openSession());
  }

  /** Passes a new permit to {@code receiver}, unless the draw fails. */
  public void drawPermit(Consumer<Permit> receiver) {
    pendingCallCount++;
    engine.drawPermits(
        1,
        new ResultCallback<>() {
          @Override
          public void onResult(List<Permit> permits) {
            pendingCallCount--;
            receiver.accept(permits.getFirst());
          }

          @Override
          public void onFailure(FenceCacheException error) {
            pendingCallCount--;
          }
        });
  }

  ClientEngine getEngine() {
    return engine;
  }

  CheckedSession wrapSession(SessionState state) {
    return new CheckedSession(
        network, this, state, new SessionChecker(answers, process.getNodeId(), startedAtNanos));
  }

  void addPendingCalls(int count) {
    pendingCallCount += count;
  }

  void countCheckedRead() {
    checkedReadCounter.increment();
  }
}
