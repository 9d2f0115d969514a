package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.ReplicationStatus.Sender;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the standbys that streamed only between two scans, by the positions of the primary's
 * replication slots. Confined to the event loop.
 */
final class SlotTracker {
  private static final String QUERY =
      """
      SELECT slot_name, coalesce(restart_lsn - '0/0', 0) AS restart_lsn
        FROM pg_replication_slots LEFT JOIN pg_stat_replication ON pid = active_pid
       WHERE slot_type = 'physical' AND NOT temporary
         AND (NOT active OR application_name = 'walreceiver' OR replay_lsn IS NOT NULL)
      """;

  private final Map<String, String> slotNamesByNodeId = new HashMap<>();
  private final Set<String> advancedSlotNames = new TreeSet<>();
  private Map<String, Long> lsnsBySlotName = new HashMap<>();

  /** Returns each slot's position, unless a client that may be a backup tool is using the slot. */
  static Map<String, Long> fetchPositions(Connection connection) throws SQLException {
    return Sql.queryRows(connection, QUERY).stream()
        .collect(
            Collectors.toMap(row -> row.getString("slot_name"), row -> row.getLong("restart_lsn")));
  }

  /** Compares a result of {@link #fetchPositions} with the previous one. */
  void updatePositions(Map<String, Long> newLsnsBySlotName) {
    newLsnsBySlotName.forEach(
        (slotName, lsn) -> {
          if (lsn > lsnsBySlotName.getOrDefault(slotName, lsn)) {
            advancedSlotNames.add(slotName);
          }
        });
    lsnsBySlotName = new HashMap<>(newLsnsBySlotName);
  }

  /**
   * Returns {@code matched} plus a disconnected standby for each slot that an unknown client has
   * advanced. Later calls return that standby again until {@code recorded} has it.
   */
  List<UnlistedStandby> addMissedStandbys(
      List<UnlistedStandby> recorded, List<UnlistedStandby> matched, ReplicationSnapshot snapshot) {
    snapshot
        .statuses()
        .forEach((nodeId, status) -> slotNamesByNodeId.put(nodeId, status.primarySlotName()));
    slotNamesByNodeId.values().forEach(this::resetSlot);
    recorded.forEach(standby -> resetSlot(standby.name()));
    var missedSlotNames = new TreeSet<>(advancedSlotNames);
    snapshot.listSenders().stream().map(Sender::slotName).forEach(missedSlotNames::remove);
    var standbys = new ArrayList<>(matched);
    for (String slotName : missedSlotNames) {
      standbys.add(UnlistedStandby.createCandidate(slotName, Set.of(), standbys, snapshot));
    }
    return List.copyOf(standbys);
  }

  private void resetSlot(String slotName) {
    advancedSlotNames.remove(slotName);
    lsnsBySlotName.remove(slotName);
  }
}
