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
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks the WAL acknowledgements of {@link UnlistedStandby}s. Each handler receives null on
 * success, and otherwise the reason. Confined to the event loop.
 */
final class AcknowledgementChecker {
  private static final Duration STREAMING_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MIN_POLL_DELAY = Duration.ofMillis(1);

  /** A row lock writes WAL and leaves no dead row. The commit flushes it to the senders. */
  private static final String WRITE_WAL_SQL =
      Exclusion.wrapStatements("SELECT FROM fencecache.installation FOR KEY SHARE");

  private final NodeContext context;
  private final Map<String, SqlExecutor> executorsByNodeId;
  private final SqlExecutor primary;

  /** The senders of each standby whose last check timed out, by the id of its record. */
  private final Map<String, Set<String>> stalledSenderIds = new HashMap<>();

  AcknowledgementChecker(
      NodeContext context, Map<String, SqlExecutor> executorsByNodeId, SqlExecutor primary) {
    this.context = context;
    this.executorsByNodeId = executorsByNodeId;
    this.primary = primary;
  }

  /**
   * Verifies that {@code standbys} were not promoted before this call. A server stops its WAL
   * receiver before it accepts a write, so the evidence is an acknowledgement of WAL that was sent
   * after the call, on the timeline of {@code position}.
   */
  void verifyStreaming(
      List<UnlistedStandby> standbys, WalPosition position, Consumer<@Nullable String> handler) {
    var check = new Check(standbys, position.timeline(), STREAMING_TIMEOUT, handler);
    check.fetchSenders(
        initialSenders ->
            primary.submitTask(
                connection -> Sql.runStatements(connection, WRITE_WAL_SQL),
                _ -> check.pollSenders(initialSenders, sender -> sender.sentLsn() + 1),
                exception -> handler.accept(Sql.describeFailure(exception))));
  }

  /** Waits until {@code standbys} have flushed the WAL up to {@code position}. */
  void verifyFlush(
      List<UnlistedStandby> standbys, WalPosition position, Consumer<@Nullable String> handler) {
    var check = new Check(standbys, position.timeline(), PromotionGuard.FLUSH_TIMEOUT, handler);
    check.fetchSenders(senders -> check.compareSenders(senders, senders, _ -> position.lsn()));
  }

  boolean isStalled(UnlistedStandby standby) {
    return standby.senderIds().equals(stalledSenderIds.get(standby.id()));
  }

  private final class Check {
    private final List<UnlistedStandby> standbys;
    private final long timeline;
    private final Duration timeout;
    private final Consumer<@Nullable String> handler;
    private final long startNanos = context.getClock().readNanos();

    Check(
        List<UnlistedStandby> standbys,
        long timeline,
        Duration timeout,
        Consumer<@Nullable String> handler) {
      this.standbys = standbys;
      this.timeline = timeline;
      this.timeout = timeout;
      this.handler = handler;
    }

    private void pollSenders(
        Map<String, Sender> initialSenders, ToLongFunction<Sender> requiredLsn) {
      fetchSenders(senders -> compareSenders(initialSenders, senders, requiredLsn));
    }

    private void compareSenders(
        Map<String, Sender> initialSenders,
        Map<String, Sender> senders,
        ToLongFunction<Sender> requiredLsn) {
      long elapsedNanos = context.getClock().readNanos() - startNanos;
      for (UnlistedStandby standby : standbys) {
        if (!standby.isConnected()
            || !initialSenders.keySet().containsAll(standby.senderIds())
            || !senders.keySet().containsAll(standby.senderIds())) {
          reportProblem(standby, "it no longer streams from this primary");
          return;
        }
        for (String senderId : standby.senderIds()) {
          Sender initialSender = Objects.requireNonNull(initialSenders.get(senderId));
          if (initialSender.sentLsn() == ReplicationStatus.HIDDEN_LSN) {
            reportProblem(
                standby,
                "its acknowledgements are hidden; GRANT pg_read_all_stats to the origin's role");
            return;
          }
          if (Objects.requireNonNull(senders.get(senderId)).acknowledgedLsn()
              >= requiredLsn.applyAsLong(initialSender)) {
            continue;
          }
          if (elapsedNanos > timeout.toNanos()) {
            stalledSenderIds.put(standby.id(), standby.senderIds());
            reportProblem(
                standby,
                "it acknowledges no WAL that is recent enough within timeout="
                    + timeout.toSeconds()
                    + "s");
          } else {
            context.schedule(
                Math.max(MIN_POLL_DELAY.toNanos(), elapsedNanos / 4),
                () -> pollSenders(initialSenders, requiredLsn));
          }
          return;
        }
        stalledSenderIds.remove(standby.id());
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
              if (status.timeline() == timeline) {
                status.senders().forEach(sender -> senders.put(sender.id(), sender));
              }
            }
            senderHandler.accept(senders);
          });
    }

    private void reportProblem(UnlistedStandby standby, String cause) {
      handler.accept(
          ("the unlisted PostgreSQL standby=%1$s lags or may have been promoted (%2$s); correct that, or if it is"
                  + " not the primary run \"fencecache postgres exclude %1$s\"")
              .formatted(standby.id(), cause));
    }
  }
}
