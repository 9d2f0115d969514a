package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.ReadCallback;
import dev.fencecache.client.engine.ReadRequirement;
import dev.fencecache.client.engine.ResultCallback;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls of the Java client that the gateway makes, all in one session. Every decision about
 * freshness is behind this interface. Callbacks run on the event loop, possibly within the call.
 */
public interface ClusterClient {
  void read(Key key, ReadRequirement requirement, ReadCallback callback);

  /** Returns the answer of a {@link #read} that needs no other node, or null. */
  @Nullable Answer readNearCache(Key key, ReadRequirement requirement);

  /** Hints that {@code keys} are about to be read. */
  default void prefetchKeys(List<Key> keys) {}

  void commit(Transaction transaction, ResultCallback<Receipt> callback);

  /** Yields the result of a probe that is sent after this call. */
  void probe(ResultCallback<LogPosition> callback);

  /** Yields the highest floor of {@code token}, once the primary has confirmed that position. */
  void verifyToken(String token, ResultCallback<LogPosition> callback);

  /** Returns the history of the client's latest probe. */
  long getHistoryId();

  String formatToken(LogPosition floor);

  /** Returns whether an earlier answer still meets the session floor and the staleness floor. */
  boolean recheck(Key key, Answer answer);

  /** Returns an earlier answer's present age, or a negative number if it is past the deadline. */
  long recheckStaleness(Answer answer);
}
