package dev.fencecache.workload.check;

import dev.fencecache.workload.log.FaultLog;
import java.util.List;

/**
 * What the checker must know about one machine's logs.
 *
 * @param clientIndexes the clients that ran on the machine
 * @param exactPositions whether the database's versions are outbox positions
 * @param auditComplete whether the audit log has every outbox record of the run
 * @param clockErrorMicros how far the machine's clock can lag that of another load machine
 */
public record CheckSettings(
    List<Integer> clientIndexes,
    FaultLog faultLog,
    boolean exactPositions,
    boolean auditComplete,
    long clockErrorMicros) {
  public CheckSettings withClockError(long errorMicros) {
    return new CheckSettings(clientIndexes, faultLog, exactPositions, auditComplete, errorMicros);
  }
}
