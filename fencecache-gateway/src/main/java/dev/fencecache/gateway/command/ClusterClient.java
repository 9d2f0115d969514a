package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import java.util.List;
import java.util.function.Predicate;

/**
 * The calls of the Java client that the gateway makes, all in one session. Every decision about
 * freshness is behind this interface. Callbacks run on the event loop, possibly within the call.
 * The methods without a callback are thread-safe, and the others are confined to that loop.
 */
public interface ClusterClient {
  void read(Key key, ReadRequirement requirement, ReadCallback callback);

  /**
   * Passes the answers of the leading {@code keys} that need no other node to {@code consumer},
   * until it declines one by returning false. Returns the number that it took.
   */
  int readNearCache(List<Key> keys, ReadRequirement requirement, Predicate<FreshAnswer> consumer);

  default void commit(TransactionRequest transaction, ResultCallback<Receipt> callback) {
    commit(transaction, CommitOptions.AWAITED, callback);
  }

  void commit(
      TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback);

  /** Returns whether a commit can be sent before its predecessor has been acknowledged. */
  default boolean canPipelineCommits() {
    return false;
  }

  /** Returns whether the value of every row outside the reserved prefix is a JSON text. */
  default boolean hasJsonValues() {
    return false;
  }

  /** Yields {@code count} permits that the primary draws after this call, in rising order. */
  void drawPermits(int count, ResultCallback<List<Permit>> callback);

  /** Yields the result of a probe that is sent after this call. */
  void probe(ResultCallback<LogPosition> callback);

  /** Yields the highest floor of {@code token}, once the primary has confirmed that position. */
  void verifyToken(String token, ResultCallback<LogPosition> callback);

  /** Returns the history of the client's latest probe, with its ancestors. */
  Lineage getLineage();

  SessionPosition getSessionPosition();

  /** Returns the timeout of a read whose requirement has none. */
  long getTimeoutNanos();

  String formatToken(LogPosition floor);

  /** Returns whether an earlier answer still passes the freshness rule. */
  boolean recheck(Key key, Answer answer, ReadRequirement requirement);

  /** Returns an earlier answer's present age, or a negative number if it is past the deadline. */
  long recheckStaleness(Answer answer);

  /** See {@code ProbeWindow.findListedPosition}. The default proves nothing. */
  default long findListedPosition(Answer answer) {
    return 0;
  }
}
