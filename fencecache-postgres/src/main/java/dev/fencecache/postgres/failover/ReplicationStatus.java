package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ends of physical replication connections on one server.
 *
 * @param address the one on which it accepted the connection, or empty
 * @param ports its own port and that of its URL
 * @param primarySlotName the slot that it is configured to stream from, or empty
 */
record ReplicationStatus(
    long timeline,
    String address,
    List<Long> ports,
    String primarySlotName,
    List<Sender> senders,
    @Nullable Receiver receiver) {
  /** What a WAL sender's client is. Only a role with {@code pg_read_all_stats} can always tell. */
  enum ClientKind {
    STANDBY,
    BACKUP,
    UNKNOWN
  }

  /**
   * The bounds of a process's start in epoch milliseconds. They include both its server's timestamp
   * and the time that its age gives on the local clock, because the server's clock can be wrong.
   */
  record StartTime(long earliestMillis, long latestMillis) {
    private static final long MAX_DRIFT_MILLIS = 10;
    private static final long MAX_CONNECT_MILLIS = 1000;

    /** Returns whether a WAL receiver with this start can have caused {@code senderStart}. */
    boolean mayCause(StartTime senderStart) {
      return senderStart.latestMillis >= earliestMillis - MAX_DRIFT_MILLIS
          && senderStart.earliestMillis <= latestMillis + MAX_CONNECT_MILLIS;
    }

    private static StartTime decodeRow(Row row, StartTime queryStart) {
      long startMillis = row.getLong("start_ms");
      long ageMillis = row.getLong("now_ms") - startMillis;
      return new StartTime(
          Math.min(startMillis, queryStart.earliestMillis - ageMillis),
          Math.max(startMillis, queryStart.latestMillis - ageMillis));
    }
  }

  /**
   * A WAL sender process.
   *
   * @param id unique across servers and their restarts
   * @param name the client's name for operators, which stays the same when it reconnects
   * @param slotName empty without a permanent replication slot
   * @param startLsn where the client began to stream, or {@link #HIDDEN_LSN}
   * @param sentLsn no later WAL has been sent; {@link #HIDDEN_LSN} if the role may not read {@code
   *     acknowledgedLsn}
   * @param clientAddress null if it is hidden or that of the sender's own server
   */
  record Sender(
      String id,
      ClientKind kind,
      String name,
      String applicationName,
      String slotName,
      long startLsn,
      long sentLsn,
      long acknowledgedLsn,
      @Nullable String clientAddress,
      StartTime startTime) {}

  /**
   * A WAL receiver process.
   *
   * @param applicationName null if the role may not read it
   * @param startLsn where it began to stream, or {@link #HIDDEN_LSN}
   * @param senderPort the port to which it connected; 0 if the role may not read it
   * @param senderHost the host to which it connected, as configured
   * @param address that of its own server
   */
  record Receiver(
      String id,
      @Nullable String applicationName,
      String slotName,
      long startLsn,
      long senderPort,
      String senderHost,
      String address,
      StartTime startTime) {
    boolean hasNameOf(Sender sender) {
      return slotName.equals(sender.slotName)
          && (applicationName == null || applicationName.equals(sender.applicationName));
    }

    boolean mayBeClientOf(Sender sender) {
      return hasNameOf(sender)
          && (startLsn == sender.startLsn
              || startLsn == HIDDEN_LSN
              || sender.startLsn == HIDDEN_LSN);
    }

    boolean hasHiddenField() {
      return applicationName == null || startLsn == HIDDEN_LSN;
    }
  }

  static final long HIDDEN_LSN = -1;

  private static final String WAL_END =
      """
      CASE WHEN pg_is_in_recovery() THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())
           ELSE pg_current_wal_flush_lsn() END
      """;

  private static final String START_COLUMNS =
      """
      coalesce(extract(epoch FROM a.backend_start) * 1000, 0)::bigint AS start_ms,
      (extract(epoch FROM now()) * 1000)::bigint AS now_ms
      """;

  // A logical sender has a database. Backup tools and pg_receivewal report no replay position.
  private static final String QUERY =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED;
      SELECT s.pid, a.application_name, coalesce(slot_name, '') AS slot_name,
             coalesce(slot_name, concat_ws('@', a.application_name, host(a.client_addr))) AS name,
             coalesce(substring(a.query FROM '^START_REPLICATION.* ([0-9A-F]+/[0-9A-F]+)')::pg_lsn
                      - '0/0', -1) AS start_lsn,
             coalesce(CASE WHEN s.state IS NOT NULL OR slot_name IS NOT NULL
                           THEN coalesce(s.sent_lsn, %1$s) END - '0/0', -1) AS sent_lsn,
             coalesce(coalesce(s.flush_lsn, restart_lsn) - '0/0', -1) AS acknowledged_lsn,
             CASE WHEN s.replay_lsn IS NOT NULL OR a.application_name = 'walreceiver' THEN 'STANDBY'
                  WHEN a.application_name IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal')
                    OR a.application_name IN (
                         SELECT application_name FROM pg_stat_progress_basebackup p,
                                pg_stat_get_activity(p.pid)) THEN 'BACKUP'
                  ELSE 'UNKNOWN' END AS kind,
             host(nullif(a.client_addr, inet_server_addr())) AS client_address, %2$s
        FROM pg_stat_get_wal_senders() s CROSS JOIN pg_stat_get_activity(s.pid) a
        LEFT JOIN pg_replication_slots ON active_pid = s.pid AND NOT temporary
       WHERE a.datid IS NULL AND s.state IS DISTINCT FROM 'startup'
         AND (s.state IS NULL OR s.replay_lsn IS NOT NULL OR a.application_name = 'walreceiver');
      SELECT current_setting('primary_slot_name') AS slot_name, current_setting('port')::integer AS port,
             coalesce(host(inet_server_addr()), '') AS address;
      SELECT r.pid, current_setting('primary_slot_name') AS slot_name,
             substring(conninfo FROM 'application_name=(.*?) [a-z_]+=') AS application_name,
             coalesce(receive_start_lsn - '0/0', -1) AS start_lsn, coalesce(sender_port, 0) AS sender_port,
             coalesce(sender_host, '') AS sender_host, %2$s
        FROM pg_stat_wal_receiver r LEFT JOIN pg_stat_get_activity(r.pid) a ON true;
      COMMIT
      """
          .formatted(WAL_END, START_COLUMNS);

  static ReplicationStatus fetch(Connection connection, String nodeId, long urlPort)
      throws SQLException {
    ServerStatus server = ServerStatus.fetch(connection);
    String idPrefix = nodeId + "/" + server.startTime() + "/";
    long requestMillis = System.currentTimeMillis();
    List<List<Row>> results = Sql.runStatements(connection, QUERY);
    var queryStart = new StartTime(requestMillis, System.currentTimeMillis());
    String address = results.get(1).getFirst().getString("address");
    return new ReplicationStatus(
        server.timeline(),
        address,
        List.of(results.get(1).getFirst().getLong("port"), urlPort),
        results.get(1).getFirst().getString("slot_name"),
        results.getFirst().stream().map(row -> decodeSender(idPrefix, row, queryStart)).toList(),
        results.getLast().isEmpty()
            ? null
            : decodeReceiver(idPrefix, results.getLast().getFirst(), address, queryStart));
  }

  /** Returns the id of the node on whose instance the sender with this id runs. */
  static String getNodeId(String senderId) {
    return senderId.substring(0, senderId.indexOf('/'));
  }

  private static Sender decodeSender(String idPrefix, Row row, StartTime queryStart) {
    return new Sender(
        idPrefix + row.getLong("pid"),
        ClientKind.valueOf(row.getString("kind")),
        // The name appears in metric labels and in a suggested shell command.
        row.getString("name").replaceAll("[^\\w.:@-]|^[@-]|^$", "_"),
        row.getString("application_name"),
        row.getString("slot_name"),
        row.getLong("start_lsn"),
        row.getLong("sent_lsn"),
        row.getLong("acknowledged_lsn"),
        row.findString("client_address"),
        StartTime.decodeRow(row, queryStart));
  }

  private static Receiver decodeReceiver(
      String idPrefix, Row row, String address, StartTime queryStart) {
    String name = row.findString("application_name");
    return new Receiver(
        idPrefix + row.getLong("pid"),
        // The sender's server may have escaped or truncated any other name.
        name != null && name.matches("[\\w./-]{1,63}") ? name : null,
        row.getString("slot_name"),
        row.getLong("start_lsn"),
        row.getLong("sender_port"),
        row.getString("sender_host"),
        address,
        StartTime.decodeRow(row, queryStart));
  }
}
