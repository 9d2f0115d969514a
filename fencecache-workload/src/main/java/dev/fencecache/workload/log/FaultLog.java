package dev.fencecache.workload.log;

import dev.fencecache.workload.traffic.Handover;
import java.util.List;

/** What one machine's share of the fault schedule really did. */
public record FaultLog(
    List<AppliedFault> faults,
    List<ClientOutage> clientOutages,
    List<EndedHistory> endedHistories,
    List<Handover> handovers) {
  public static final FaultLog EMPTY = new FaultLog(List.of(), List.of(), List.of(), List.of());

  /**
   * The processes that the fault at {@code faultIndex} of {@code Workload.listFaults()} selected.
   */
  public record AppliedFault(int faultIndex, List<String> targetIds, List<String> peerIds) {}

  /** An interval in which a client process was killed, restarting or paused. */
  public record ClientOutage(int clientIndex, long startMicros, long endMicros) {}

  /**
   * A history that a promotion ended. The promoted server has each of its writes that was committed
   * before {@code lossStartMicros}.
   */
  public record EndedHistory(long historyId, long lossStartMicros) {}
}
