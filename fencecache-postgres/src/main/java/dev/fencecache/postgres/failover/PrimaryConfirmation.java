package dev.fencecache.postgres.failover;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.OriginMessage.ExclusionRequest;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a promoted server as the primary, before which its triggers refuse writes. That is safe
 * if the old primary needs evidence about the server, and so has stopped answering. Confined to the
 * event loop.
 */
public final class PrimaryConfirmation {
  /** What an operator does where no origin may confirm the server. */
  public static final String REMEDY =
      "once the old primary is stopped, run \"SELECT fencecache.confirm_primary()\" on this server";

  /** A URL can lead to another server by now. */
  private static final String CONFIRM_SQL =
      Exclusion.wrapStatements(
          "SELECT fencecache.confirm_primary() FROM (%s) server WHERE start_time = ?"
              .formatted(WalPosition.QUERY));

  private static final String DETACH_SQL =
      Exclusion.wrapStatements(
          "UPDATE fencecache.history SET is_detached = true WHERE NOT is_detached");

  // A standby can inherit recovery_target_name or recovery_target_xid and never reach it.
  private static final String RESTORE_QUERY =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text = ?
         AND current_setting('recovery_target_action') = 'promote'
         AND concat(current_setting('recovery_target'), current_setting('recovery_target_time'),
                    current_setting('recovery_target_lsn')) <> '' AS is_restored
      """;
  private static final LogPosition UNCHECKED_HEAD = new LogPosition(LogPosition.NO_HISTORY, 0);

  private final NodeContext context;
  private final PromotionGuard guard;
  private final Instance instance;
  private final SqlExecutor executor;

  /** Keeps a refusal for one run of the server, because its source can become unreachable. */
  private @Nullable ExclusionRequest refusedRequest;

  private String serverStartTime = "";

  public PrimaryConfirmation(
      NodeContext context, PromotionGuard guard, Instance instance, SqlExecutor executor) {
    this.context = context;
    this.guard = guard;
    this.instance = instance;
    this.executor = executor;
  }

  /** Returns whether the writable server has been promoted and not confirmed. */
  public static boolean isNeeded(Connection connection) throws SQLException {
    return Sql.queryRow(connection, "SELECT fencecache.needs_confirmation()")
        .isTrue("needs_confirmation");
  }

  /**
   * Confirms the server that has just answered with {@code status}, if that is safe.
   *
   * @param head its last batch
   * @param handler receives null on success, and otherwise the reason
   */
  public void confirmServer(
      ServerStatus status, LogPosition head, Consumer<@Nullable String> handler) {
    // A point-in-time restore is meant to lose commits.
    executor.submitTask(
        connection ->
            Sql.queryRow(connection, RESTORE_QUERY, status.startTime()).isTrue("is_restored"),
        isRestored -> verifyAndConfirm(status, isRestored ? UNCHECKED_HEAD : head, handler),
        exception -> handler.accept(Sql.describeFailure(exception)));
  }

  private void verifyAndConfirm(
      ServerStatus status, LogPosition head, Consumer<@Nullable String> handler) {
    if (!status.startTime().equals(serverStartTime)) {
      serverStartTime = status.startTime();
      refusedRequest = null;
    }
    Consumer<SQLException> failureHandler =
        exception -> handler.accept(Sql.describeFailure(exception));
    Consumer<@Nullable String> resultHandler =
        problem -> {
          if (problem == null) {
            executor.submitTask(
                connection -> Sql.runStatements(connection, CONFIRM_SQL, status.startTime()),
                _ -> handler.accept(null),
                failureHandler);
          } else {
            handler.accept("it was promoted, but " + problem + "; " + REMEDY);
          }
        };
    // A standby that already follows the server is on its timeline.
    var position = new WalPosition(status.startTime(), status.timeline(), 0);
    if (instance.kind() == Instance.Kind.WRITER_ENDPOINT) {
      // The endpoint has no exclusion, so only the watermarks apply.
      context.schedule(
          EndpointMonitor.CONFIRMATION_DELAY.toNanos(),
          () ->
              checkOrigins(
                  createRequest(status, Long.MAX_VALUE, Long.MAX_VALUE, head),
                  () -> guard.verifyPrimary(instance.nodeId(), position, resultHandler),
                  resultHandler));
      return;
    }
    executor.submitTask(
        StoredRoles::load,
        roles -> {
          Runnable verification =
              () -> {
                if (instance.nodeId().equals(roles.primaryId())) {
                  // A candidate that replaced this server in the meantime has excluded it.
                  guard.setExclusions(roles.exclusions());
                  guard.verifyListedCandidates(instance.nodeId(), position, resultHandler);
                } else {
                  verifyCandidate(roles, status, resultHandler);
                }
              };
          // The primary itself lacks commits only after a restore.
          LogPosition checkedHead =
              instance.nodeId().equals(roles.primaryId()) ? UNCHECKED_HEAD : head;
          ExclusionRequest request =
              createRequest(
                  status,
                  roles.timeline(),
                  roles.getDeclarationMicros(instance.nodeId()),
                  checkedHead);
          long confirmationMicros =
              Math.max(roles.confirmationMicros(), request.declarationMicros());
          if (instance.nodeId().equals(roles.primaryId())
              && guard.findRevertedPrimaryId(instance.nodeId(), confirmationMicros) != null) {
            refuseServer(request, resultHandler);
            return;
          }
          checkOrigins(
              request,
              () ->
                  checkServers(
                      request,
                      guard.listOtherReachableExecutors(instance.nodeId()).iterator(),
                      verification,
                      resultHandler),
              resultHandler);
        },
        failureHandler);
  }

  /**
   * Verifies that the writable server is no copy for other use. That is one that is excluded or
   * unpromotable and accepts writes although the primary was never stopped.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  public void verifyReplacement(Consumer<@Nullable String> handler) {
    Consumer<SQLException> failureHandler =
        exception -> handler.accept(Sql.describeFailure(exception));
    executor.submitTask(
        StoredRoles::load,
        roles -> {
          SqlExecutor oldPrimary = guard.findWritableExecutor(roles.primaryId());
          if (oldPrimary == null || instance.nodeId().equals(roles.primaryId())) {
            handler.accept(null);
            return;
          }
          oldPrimary.submitTask(
              connection -> isUnreplacedPrimary(connection, roles),
              isUnreplaced -> {
                if (isUnreplaced) {
                  executor.submitTask(
                      connection -> Sql.runStatements(connection, DETACH_SQL),
                      _ ->
                          handler.accept(
                              "it is a copy beside the running primary; stop and exclude it, or "
                                  + REMEDY),
                      failureHandler);
                } else {
                  handler.accept(null);
                }
              },
              _ -> handler.accept(null));
        },
        failureHandler);
  }

  private boolean isUnreplacedPrimary(Connection oldPrimary, StoredRoles ownRoles)
      throws SQLException {
    return ServerStatus.fetch(oldPrimary).startTime().equals(ownRoles.primaryStartTime())
        && (!instance.isPromotable() || StoredRoles.load(oldPrimary).isExcluded(instance.nodeId()));
  }

  private ExclusionRequest createRequest(
      ServerStatus status, long timeline, long declarationMicros, LogPosition head) {
    return new ExclusionRequest(
        1,
        instance.nodeId(),
        status.systemId(),
        timeline,
        declarationMicros,
        head.historyId(),
        head.position());
  }

  private void checkOrigins(
      ExclusionRequest request, Runnable nextAction, Consumer<@Nullable String> handler) {
    if (request.equals(refusedRequest)) {
      refuseServer(request, handler);
      return;
    }
    guard.pollOrigins(
        request,
        isExcluded -> {
          if (isExcluded) {
            refuseServer(request, handler);
          } else {
            nextAction.run();
          }
        });
  }

  /** Queries the standbys too, since the primary that stored an exclusion can be down. */
  private void checkServers(
      ExclusionRequest request,
      Iterator<SqlExecutor> servers,
      Runnable nextAction,
      Consumer<@Nullable String> handler) {
    if (!servers.hasNext()) {
      nextAction.run();
      return;
    }
    servers
        .next()
        .submitTask(
            connection -> hasExclusion(connection, request),
            isExcluded -> {
              if (isExcluded) {
                refuseServer(request, handler);
              } else {
                checkServers(request, servers, nextAction, handler);
              }
            },
            _ -> checkServers(request, servers, nextAction, handler));
  }

  private static boolean hasExclusion(Connection connection, ExclusionRequest request)
      throws SQLException {
    ServerStatus status = ServerStatus.fetch(connection);
    StoredRoles roles = StoredRoles.load(connection);
    return status.isStandby()
        ? ExclusionSnapshot.of(status, roles).hasUnreplicatedExclusion(request)
        : roles.isExcluded(request.nodeId());
  }

  private void refuseServer(ExclusionRequest request, Consumer<@Nullable String> handler) {
    refusedRequest = request;
    guard.storeObservedDeclaration(instance.nodeId());
    handler.accept(
        "node_id=" + instance.nodeId() + " was excluded or may lack acknowledged commits");
  }

  private void verifyCandidate(
      StoredRoles roles, ServerStatus status, Consumer<@Nullable String> handler) {
    String nodeId = instance.nodeId();
    if (roles.isExcluded(nodeId)) {
      handler.accept("node_id=" + nodeId + " is excluded");
    } else if (!instance.isPromotable() || !roles.promotableIds().contains(nodeId)) {
      handler.accept("its data does not list node_id=" + nodeId + " as a failover candidate");
    } else {
      SqlExecutor oldPrimary = guard.findWritableExecutor(roles.primaryId());
      if (oldPrimary == null) {
        handler.accept(null);
      } else {
        oldPrimary.submitTask(
            connection -> tryRecordPromotion(connection, status),
            isCandidate ->
                handler.accept(
                    isCandidate ? null : "the old primary has excluded node_id=" + nodeId),
            _ -> handler.accept(null));
      }
    }
  }

  /**
   * Returns false if the old primary has an exclusion that did not reach the promoted server. The
   * record keeps the old primary from serving if a copy takes over that server's URL.
   */
  private boolean tryRecordPromotion(Connection oldPrimary, ServerStatus status)
      throws SQLException {
    if (StoredRoles.load(oldPrimary).isExcluded(instance.nodeId())) {
      return false;
    }
    if (status.isSuccessorOf(ServerStatus.fetch(oldPrimary))) {
      StandbyRecords.storePromotion(oldPrimary, instance.nodeId());
    }
    return true;
  }
}
