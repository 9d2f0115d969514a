package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.ReplicationStatus.ClientKind;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** Counts the standbys that stream from a set of servers and are not in that set. */
public final class StandbyCounter {
  private final Map<String, ReplicationStatus> statusesByStartTime = new HashMap<>();

  /** Adds the server to which {@code connection} was opened with {@code url}. */
  public void addServer(Connection connection, JdbcUrl url) throws SQLException {
    String startTime = ServerStatus.fetch(connection).startTime();
    statusesByStartTime.put(
        startTime, ReplicationStatus.fetch(connection, startTime, url.getPort()));
  }

  public long countUnlistedStandbys() {
    var snapshot = new ReplicationSnapshot(statusesByStartTime, Map.of());
    return snapshot.listSenders().stream()
            .filter(sender -> sender.kind() != ClientKind.BACKUP)
            .count()
        - snapshot.listReceivers().size();
  }
}
