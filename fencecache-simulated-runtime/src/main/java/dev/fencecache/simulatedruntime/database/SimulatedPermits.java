package dev.fencecache.simulatedruntime.database;

import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The permit rule of a simulated database, which collects nothing. */
final class SimulatedPermits {
  // Permits are even. A write without one takes the odd number after the last drawn permit.
  private final Map<Key, Long> editNumbers = new HashMap<>();
  private long lastDrawnNumber;

  List<Permit> drawPermits(long historyId, int count) {
    return Stream.generate(() -> new Permit(historyId, lastDrawnNumber += 2)).limit(count).toList();
  }

  @Nullable RequestError findRefusal(Permit permit, long historyId, List<Write> writes) {
    if (permit.historyId() != historyId) {
      return CommitRefusals.EXPIRED_PERMIT;
    }
    if (permit.number() > lastDrawnNumber) {
      return CommitRefusals.UNDRAWN_PERMIT;
    }
    return writes.stream()
            .anyMatch(write -> editNumbers.getOrDefault(write.key(), 0L) > permit.number())
        ? CommitRefusals.SUPERSEDED_PERMIT
        : null;
  }

  void recordEdit(@Nullable Permit permit, List<Write> writes) {
    long editNumber = permit == null ? lastDrawnNumber + 1 : permit.number();
    writes.forEach(write -> editNumbers.put(write.key(), editNumber));
  }
}
