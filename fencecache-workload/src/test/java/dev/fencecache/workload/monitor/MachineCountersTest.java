package dev.fencecache.workload.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MachineCountersTest {
  @Test
  void separatesStealTimeFromBusyAndIdleTime() {
    assertThat(MachineCounters.parseCpuLine("cpu  100 1 20 800 4 2 3 70 50 0"))
        .isEqualTo(
            Map.of(
                MachineCounters.CPU_TICKS,
                1000L,
                MachineCounters.BUSY_TICKS,
                126L,
                MachineCounters.STEAL_TICKS,
                70L));
  }
}
