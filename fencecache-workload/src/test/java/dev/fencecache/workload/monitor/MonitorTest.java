package dev.fencecache.workload.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.process.ProcessSupervisor;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MonitorTest {
  @Test
  void warnsOfTlsFailuresThatPrecededTheRun() {
    assertThat(listWarnings("dropped_connections_total{reason=tls}"))
        .containsExactly("cache-1 reported dropped_connections_total{reason=tls}=3; see its log");
  }

  @Test
  void doesNotWarnOfOtherDroppedConnections() {
    assertThat(listWarnings("dropped_connections_total{reason=buffer_limit}")).isEmpty();
  }

  private static List<String> listWarnings(String counterName) {
    Workload workload = TestWorkloads.createWorkload(TestWorkloads.READ_STREAM);
    var monitor =
        new Monitor(
            workload,
            List.of(new ProcessSupervisor(new ConstantProcess(Map.of(counterName, 3.0)))),
            new MachineCounters(MachineCounters.SERVER_GROUP, List.of()),
            null,
            RunClock.startAt(Instant.now().minusSeconds(60)));
    monitor.monitorRun(new ProgressPrinter(workload, new PrintWriter(Writer.nullWriter())));
    return monitor.listWarnings();
  }

  private record ConstantProcess(Map<String, Double> metrics) implements ManagedProcess {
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
    public void killProcess(boolean wipe) {}

    @Override
    public void restartProcess() {}

    @Override
    public void setPaused(boolean paused) {}

    @Override
    public void setFaults(InjectedFaults faults) {}

    @Override
    public CompletableFuture<Optional<Sample>> requestSample() {
      return CompletableFuture.completedFuture(Optional.of(new Sample(1, 0, 0, metrics)));
    }
  }
}
