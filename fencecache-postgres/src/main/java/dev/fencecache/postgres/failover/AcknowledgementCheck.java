package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.failover.ReplicationStatus.Sender;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One check that connected {@link UnlistedStandby}s were not promoted before its start. A server
 * stops its WAL receiver before it accepts a write, so the evidence is an acknowledgement of WAL
 * that was sent after the start. Confined to the event loop.
 */
final class AcknowledgementCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MIN_POLL_DELAY = Duration.ofMillis(1);

  /** A row lock writes WAL and leaves no dead row. The commit flushes it to the senders. */
  private static final String WRITE_WAL_SQL =
      Exclusion.wrapStatements("SELECT FROM fencecache.installation FOR KEY SHARE");

  private final NodeContext context;
  private final Map<String, SqlExecutor> executorsByNodeId;
  private final List<UnlistedStandby> standbys;
  private final WalPosition position;
  private final Consumer<@Nullable String> handler;
  private final long startNanos;

  /**
   * Creates a check for a primary whose WAL the standbys must have flushed up to {@code position}.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  AcknowledgementCheck(
      NodeContext context,
      Map<String, SqlExecutor> executorsByNodeId,
      List<UnlistedStandby> standbys,
      WalPosition position,
      Consumer<@Nullable String> handler) {
    this.context = context;
    this.executorsByNodeId = executorsByNodeId;
    this.standbys = standbys;
    this.position = position;
    this.handler = handler;
    this.startNanos = context.getClock().readNanos();
  }

  void start(String primaryId) {
    fetchSenders(
        initialSenders ->
            Objects.requireNonNull(executorsByNodeId.get(primaryId))
                .submitTask(
                    connection -> Sql.runStatements(connection, WRITE_WAL_SQL),
                    _ -> pollSenders(initialSenders),
                    exception -> handler.accept(Sql.describeFailure(exception))));
  }

  private void pollSenders(Map<String, Sender> initialSenders) {
    fetchSenders(senders -> compareSenders(initialSenders, senders));
  }

  private void compareSenders(Map<String, Sender> initialSenders, Map<String, Sender> senders) {
    long elapsedNanos = context.getClock().readNanos() - startNanos;
    for (UnlistedStandby standby : standbys) {
      if (!initialSenders.keySet().containsAll(standby.senderIds())
          || !senders.keySet().containsAll(standby.senderIds())) {
        reportProblem(standby, "it no longer streams from this primary");
        return;
      }
      for (String senderId : standby.senderIds()) {
        long sentLsn = Objects.requireNonNull(initialSenders.get(senderId)).sentLsn();
        if (sentLsn == ReplicationStatus.HIDDEN_LSN) {
          reportProblem(
              standby,
              "its acknowledgements are hidden; GRANT pg_read_all_stats to the origin's role");
          return;
        }
        if (Objects.requireNonNull(senders.get(senderId)).acknowledgedLsn()
            >= Math.max(sentLsn + 1, position.lsn())) {
          continue;
        }
        if (elapsedNanos > TIMEOUT.toNanos()) {
          reportProblem(standby, "it acknowledges no WAL");
        } else {
          context.schedule(
              Math.max(MIN_POLL_DELAY.toNanos(), elapsedNanos / 4),
              () -> pollSenders(initialSenders));
        }
        return;
      }
    }
    handler.accept(null);
  }

  /** Yields by id the senders of those instances that are on the primary's timeline. */
  private void fetchSenders(Consumer<Map<String, Sender>> senderHandler) {
    ReplicationSnapshot.fetch(
        executorsByNodeId,
        standbys.stream()
            .flatMap(standby -> standby.senderIds().stream())
            .map(ReplicationStatus::getNodeId)
            .toList(),
        snapshot -> {
          var senders = new HashMap<String, Sender>();
          for (ReplicationStatus status : snapshot.statuses().values()) {
            if (status.timeline() == position.timeline()) {
              status.senders().forEach(sender -> senders.put(sender.id(), sender));
            }
          }
          senderHandler.accept(senders);
        });
  }

  private void reportProblem(UnlistedStandby standby, String cause) {
    handler.accept(
        ("the unlisted PostgreSQL standby=%1$s may have been promoted (%2$s); correct that, or if it is"
                + " not the primary run \"fencecache postgres exclude %1$s\"")
            .formatted(standby.id(), cause));
  }
}
