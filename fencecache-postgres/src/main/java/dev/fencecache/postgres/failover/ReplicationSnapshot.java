package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.ReplicationStatus.Receiver;
import dev.fencecache.postgres.failover.ReplicationStatus.Sender;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.net.ConnectException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@link ReplicationStatus} of several listed instances, or why it is missing, by node id. */
record ReplicationSnapshot(Map<String, ReplicationStatus> statuses, Map<String, Failure> failures) {
  /** Why an instance did not answer. */
  enum Failure {
    /** Its host refused the connection. */
    STOPPED,
    /** It accepts no connections yet, but may already stream. */
    STARTING,
    UNREACHABLE;

    static Failure classifyException(SQLException exception) {
      if (Sql.hasState(exception, "57P03")) {
        return STARTING;
      }
      return exception.getCause() instanceof ConnectException ? STOPPED : UNREACHABLE;
    }
  }

  /** Queries those of {@code nodeIds} that have an executor, in parallel. */
  static void fetch(
      Map<String, SqlExecutor> executorsByNodeId,
      Collection<String> nodeIds,
      Consumer<ReplicationSnapshot> handler) {
    var snapshot = new ReplicationSnapshot(new HashMap<>(), new HashMap<>());
    var executors = new HashMap<>(executorsByNodeId);
    executors.keySet().retainAll(nodeIds);
    Runnable completionCheck =
        () -> {
          if (snapshot.statuses.size() + snapshot.failures.size() == executors.size()) {
            handler.accept(snapshot);
          }
        };
    executors.forEach(
        (nodeId, executor) ->
            executor.submitTask(
                connection ->
                    ReplicationStatus.fetch(connection, nodeId, executor.getUrl().getPort()),
                status -> {
                  snapshot.statuses.put(nodeId, status);
                  completionCheck.run();
                },
                exception -> {
                  snapshot.failures.put(nodeId, Failure.classifyException(exception));
                  completionCheck.run();
                }));
    completionCheck.run();
  }

  List<Sender> listSenders() {
    return statuses.values().stream().flatMap(status -> status.senders().stream()).toList();
  }

  /**
   * Returns the receivers that can each have a sender of their own on a listed instance. One that
   * streams from an unlisted standby would otherwise account for that standby's sender.
   */
  List<Receiver> listReceivers() {
    var unmatchedSenders = new ArrayList<>(listSenders());
    var receivers = new ArrayList<Receiver>();
    for (Receiver receiver :
        streamReceivers(statuses.keySet())
            .sorted(Comparator.comparing(Receiver::hasHiddenField).thenComparing(Receiver::id))
            .toList()) {
      Optional<Sender> sender =
          unmatchedSenders.stream()
              .filter(other -> receiver.mayBeClientOf(other) && mayBeConnected(receiver, other))
              .findFirst();
      if (sender.isPresent()) {
        unmatchedSenders.remove(sender.get());
        receivers.add(receiver);
      }
    }
    return receivers;
  }

  /** Returns those of {@link #listReceivers()} that run on the instances of {@code nodeIds}. */
  List<Receiver> listReceivers(Set<String> nodeIds) {
    return streamReceivers(nodeIds).filter(listReceivers()::contains).toList();
  }

  /** Returns whether every instance has answered or is stopped. */
  boolean hasAllReceivers() {
    return failures.values().stream().allMatch(Failure.STOPPED::equals);
  }

  /** Returns the ids of all senders and receivers. */
  Set<String> collectProcessIds() {
    return Stream.concat(
            listSenders().stream().map(Sender::id), listReceivers().stream().map(Receiver::id))
        .collect(Collectors.toSet());
  }

  private Stream<Receiver> streamReceivers(Set<String> nodeIds) {
    return nodeIds.stream()
        .map(statuses::get)
        .filter(Objects::nonNull)
        .map(ReplicationStatus::receiver)
        .filter(Objects::nonNull);
  }

  /** A slot or the start times identify the connection even through a proxy or another network. */
  private boolean mayBeConnected(Receiver receiver, Sender sender) {
    return receiver.senderPort() == 0
        || !receiver.slotName().isEmpty()
        || receiver.startTime().mayCause(sender.startTime())
        || statuses.values().stream()
            .filter(
                status ->
                    status.senders().contains(sender)
                        && status.ports().contains(receiver.senderPort()))
            .anyMatch(
                status ->
                    status.address().equals(receiver.senderHost())
                        || receiver.address().equals(sender.clientAddress()));
  }
}
