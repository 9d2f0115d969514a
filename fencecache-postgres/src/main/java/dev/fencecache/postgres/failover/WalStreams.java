package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The physical replication connections of one server.
 *
 * @param isVisible whether the role has {@code pg_read_all_stats}, without which the receiver has
 *     no upstream and a sender no progress
 * @param senderIds the WAL senders whose client is a standby; an id denotes one connection
 * @param scanInterval contains the moment of {@code senderIds}; null if a sender's client has not
 *     yet shown whether it is a standby
 * @param serverAddress the address on which the server accepted the query's connection
 * @param receiver null unless the server is a standby with a WAL receiver
 */
public record WalStreams(
    boolean isVisible,
    Set<String> senderIds,
    @Nullable Interval scanInterval,
    Address serverAddress,
    @Nullable Receiver receiver) {
  /** An interval on the clock of the server that sends WAL. */
  public record Interval(long startMicros, long endMicros) {
    boolean contains(Interval other) {
      return startMicros < other.startMicros && other.endMicros < endMicros;
    }
  }

  /** A host name, an IP address or a socket directory, as a server or a URL spells it. */
  public record Address(String host, long port) {
    private static final Set<String> LOOPBACK_HOSTS = Set.of("localhost", "127.0.0.1", "::1");

    /** Returns a comparable form of an address that the server at {@code url} has reported. */
    Address resolveAgainst(JdbcUrl url) {
      String name = normalizeHost(host);
      return new Address(name.isEmpty() ? normalizeHost(url.getHost()) : name, port);
    }

    /** Returns the empty string for the local host. */
    private static String normalizeHost(String host) {
      String name = host.toLowerCase(Locale.ROOT).replace("[", "").replace("]", "");
      return LOOPBACK_HOSTS.contains(name) || name.startsWith("/") ? "" : name;
    }
  }

  /**
   * A standby's end of one connection.
   *
   * @param upstream null while it connects
   * @param lastSendMicros when the upstream sent the last message, or null before the first
   */
  public record Receiver(String id, @Nullable Address upstream, @Nullable Long lastSendMicros) {}

  // A logical sender has a database. Backup tools report no replay position, but without
  // pg_read_all_stats only their names are visible.
  static final String SENDER_QUERY =
      """
      SELECT coalesce(array_agg(concat(s.pid, '/', extract(epoch FROM a.backend_start))) FILTER (
               WHERE s.replay_lsn IS NOT NULL OR (s.state IS NULL AND a.application_name
                       NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal'))), '{}') AS sender_ids,
             bool_or(s.state IN ('catchup', 'streaming') AND s.reply_time IS NULL) AS has_unknown_client
        FROM pg_stat_get_wal_senders() s, pg_stat_get_activity(s.pid) a
       WHERE a.datid IS NULL
      """;

  // Follows SENDER_QUERY in its transaction. A receiver starts with its own time in both columns.
  static final String RECEIVER_QUERY =
      """
      SELECT pg_has_role('pg_read_all_stats', 'USAGE') AS is_visible,
             (extract(epoch FROM now()) * 1e6)::bigint AS start_us,
             (extract(epoch FROM clock_timestamp()) * 1e6)::bigint AS end_us,
             coalesce(host(inet_server_addr()), '') AS host, current_setting('port')::integer AS port,
             r.pid::text || concat('/', extract(epoch FROM a.backend_start)) AS receiver_id, sender_host, sender_port,
             (extract(epoch FROM nullif(last_msg_send_time, last_msg_receipt_time)) * 1e6)::bigint AS send_us
        FROM pg_is_in_recovery() is_standby LEFT JOIN pg_stat_wal_receiver r ON is_standby
             LEFT JOIN pg_stat_get_activity(coalesce(r.pid, 0)) a ON true
      """;

  static WalStreams decodeRows(Row senders, Row server) {
    return new WalStreams(
        server.isTrue("is_visible"),
        Set.copyOf(senders.getStrings("sender_ids")),
        senders.isTrue("has_unknown_client")
            ? null
            : new Interval(server.getLong("start_us"), server.getLong("end_us")),
        new Address(server.getString("host"), server.getLong("port")),
        server.isNull("receiver_id") ? null : decodeReceiver(server));
  }

  private static Receiver decodeReceiver(Row row) {
    return new Receiver(
        row.getString("receiver_id"),
        row.isNull("sender_host") || row.isNull("sender_port")
            ? null
            : new Address(row.getString("sender_host"), row.getLong("sender_port")),
        row.isNull("send_us") ? null : row.getLong("send_us"));
  }

  /** Returns whether this standby, at {@code url}, streams directly from the other server. */
  public boolean streamsFrom(JdbcUrl url, WalStreams other, JdbcUrl otherUrl) {
    if (receiver == null || receiver.upstream == null) {
      return false;
    }
    Address upstream = receiver.upstream.resolveAgainst(url);
    return upstream.equals(other.serverAddress.resolveAgainst(otherUrl))
        || upstream.equals(new Address("", otherUrl.getPort()).resolveAgainst(otherUrl));
  }
}
