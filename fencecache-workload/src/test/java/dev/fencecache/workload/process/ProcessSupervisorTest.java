package dev.fencecache.workload.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Selector;
import dev.fencecache.workload.format.TargetRole;
import dev.fencecache.workload.process.ProcessSupervisor.Effect;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ProcessSupervisorTest {
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final ProcessSupervisor supervisor = new ProcessSupervisor(new RecordingProcess());

  @Test
  void keepsTheConnectionsOfALostHostOpenUntilItStartsAnew() {
    Effect loss = createEffect(Fault.Kind.HOST_LOSS);

    supervisor.addEffect(loss, () -> false);
    assertThat(supervisor.collectProblems()).isEmpty();
    assertThat(calls).containsExactly("paused=true");

    supervisor.removeEffect(loss).join();
    assertThat(calls).containsExactly("paused=true", "kill", "restart");
    assertThat(supervisor.isPaused()).isFalse();
  }

  @Test
  void reportsAFaultThatWasAppliedAfterItsEnd() {
    supervisor.addEffect(createEffect(Fault.Kind.PAUSE), () -> true);

    assertThat(supervisor.collectProblems())
        .containsExactly(
            "the fault 'pause cache' at 1.0 s was not applied to cache-1 before its end");
  }

  private static Effect createEffect(Fault.Kind kind) {
    var target = new Selector(TargetRole.CACHE, 0, 1);
    return new Effect(
        0, new Fault(kind, target, 1_000_000, 2_000_000, null, false, false, false, 0), List.of());
  }

  private final class RecordingProcess implements ManagedProcess {
    @Override
    public String getId() {
      return "cache-1";
    }

    @Override
    public String getRole() {
      return "cache";
    }

    @Override
    public boolean isAlive() {
      return true;
    }

    @Override
    public void killProcess(boolean wipe) {
      calls.add(wipe ? "wipe" : "kill");
    }

    @Override
    public void restartProcess() {
      calls.add("restart");
    }

    @Override
    public void setPaused(boolean paused) {
      calls.add("paused=" + paused);
    }

    @Override
    public void setFaults(InjectedFaults faults) {
      calls.add("faults=" + faults);
    }

    @Override
    public CompletableFuture<Optional<Sample>> requestSample() {
      return CompletableFuture.completedFuture(Optional.empty());
    }
  }
}
