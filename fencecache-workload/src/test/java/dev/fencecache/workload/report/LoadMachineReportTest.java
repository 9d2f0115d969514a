package dev.fencecache.workload.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LoadMachineReportTest {
  @Test
  void weightsTheMachinesWithLowStealTimeByTheirRequests() {
    assertThat(
            LoadMachineReport.computeLowStealShare(
                List.of(
                    createReport(0, 300, 1),
                    createReport(0.049, 100, 0.5),
                    createReport(0.05, 100, 0))))
        .isEqualTo(0.875);
  }

  @Test
  void hasNoShareIfEveryMachineHasHighStealTime() {
    assertThat(LoadMachineReport.computeLowStealShare(List.of(createReport(0.2, 100, 1)))).isNull();
  }

  private static LoadMachineReport createReport(
      double stealShare, long requestCount, double onTimeShare) {
    return new LoadMachineReport(
        List.of(1), stealShare, 0, requestCount, onTimeShare, 1, new Percentiles(0, 0, 0, 0));
  }
}
