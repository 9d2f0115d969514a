package dev.fencecache.workload.process;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.workload.format.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/**
 * Keeps one process in the state that the faults in force on it require. Changes run in order on a
 * thread of its own, so a slow process delays no other. Thread-safe.
 */
public final class ProcessSupervisor {
  /** One fault's effect on this process, with the peers that it may not reach. */
  record Effect(int faultIndex, Fault fault, List<String> blockedPeerIds) {}

  private final ManagedProcess process;
  private final List<Effect> effects = new ArrayList<>();
  private final List<String> problems = new CopyOnWriteArrayList<>();
  private CompletableFuture<?> lastChange = CompletableFuture.completedFuture(null);
  private InjectedFaults injectedFaults = InjectedFaults.NONE;
  private volatile boolean killed;
  private volatile boolean paused;

  public ProcessSupervisor(ManagedProcess process) {
    this.process = process;
  }

  public ManagedProcess getProcess() {
    return process;
  }

  public boolean isKilled() {
    return killed;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Waits for all changes, and returns the failed changes and the exits that no fault caused. */
  public List<String> collectProblems() {
    enqueueChange(this::checkAlive).join();
    return List.copyOf(problems);
  }

  /** Applies {@code effect}. It is a problem if {@code isTooLate} holds once that is done. */
  void addEffect(Effect effect, BooleanSupplier isTooLate) {
    var _ =
        enqueueChange(
            () -> {
              effects.add(effect);
              if (effect.fault().kind() == Fault.Kind.KILL) {
                killProcess(effect.fault().wipe());
              }
              applyEffects();
              if (isTooLate.getAsBoolean()) {
                problems.add(
                    "the fault '%s' at %s s was not applied to %s before its end"
                        .formatted(
                            effect.fault().formatLabel(),
                            effect.fault().startMicros() / 1e6,
                            process.getId()));
              }
            });
  }

  CompletableFuture<?> removeEffect(Effect effect) {
    return enqueueChange(
        () -> {
          effects.remove(effect);
          // An earlier kill would reset the connections, which a lost host does not do.
          if (effect.fault().kind() == Fault.Kind.HOST_LOSS) {
            killProcess(false);
          }
          applyEffects();
        });
  }

  private void killProcess(boolean wipe) {
    checkAlive();
    killed = true;
    paused = false;
    process.killProcess(wipe);
  }

  private boolean hasEffect(Fault.Kind kind) {
    return streamAmounts(kind).findAny().isPresent();
  }

  private synchronized CompletableFuture<?> enqueueChange(Runnable change) {
    lastChange =
        lastChange.thenRunAsync(
            () -> {
              try {
                change.run();
              } catch (RuntimeException e) {
                problems.add("a fault could not be applied to " + process.getId() + ": " + e);
              }
            },
            task -> Thread.ofPlatform().daemon().start(task));
    return lastChange;
  }

  private void checkAlive() {
    if (!killed && !process.isAlive()) {
      problems.add(process.getId() + " exited although no fault killed it; see its log");
    }
  }

  private void applyEffects() {
    InjectedFaults combined = combineEffects();
    if (!combined.equals(injectedFaults)) {
      injectedFaults = combined;
      process.setFaults(combined);
    }
    if (killed && !hasEffect(Fault.Kind.KILL) && !hasEffect(Fault.Kind.HOST_LOSS)) {
      process.restartProcess();
      killed = false;
    }
    boolean mustPause = !killed && (hasEffect(Fault.Kind.PAUSE) || hasEffect(Fault.Kind.HOST_LOSS));
    if (mustPause != paused) {
      paused = mustPause;
      process.setPaused(mustPause);
    }
  }

  private InjectedFaults combineEffects() {
    return new InjectedFaults(
        effects.stream()
            .flatMap(effect -> effect.blockedPeerIds().stream())
            .filter(id -> !id.equals(process.getId()))
            .collect(Collectors.toSet()),
        Math.round(streamAmounts(Fault.Kind.NETWORK_DELAY).sum()),
        Math.round(streamAmounts(Fault.Kind.CLOCK_STEP).sum()),
        Math.round(streamAmounts(Fault.Kind.REPLICA_LAG).max().orElse(0)),
        streamAmounts(Fault.Kind.INVALIDATION_THROTTLE).min().orElse(InjectedFaults.UNTHROTTLED),
        effects.stream().anyMatch(effect -> effect.fault().allPaths()));
  }

  private DoubleStream streamAmounts(Fault.Kind kind) {
    return effects.stream()
        .map(Effect::fault)
        .filter(fault -> fault.kind() == kind)
        .mapToDouble(Fault::amount);
  }
}
