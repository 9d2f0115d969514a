package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.operation.Errors;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Origin reads made when no cache node is reachable, and so no lease coalesces them. Concurrent
 * reads of a key share one instead. Confined to the event loop.
 */
public final class BypassReads {
  private static final long FAILURE_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private final Map<Key, SharedRead> readsByKey = new HashMap<>();
  private final NodeContext context;
  private final OriginReader origins;
  private final ClientCounters counters;

  BypassReads(NodeContext context, OriginReader origins, ClientCounters counters) {
    this.context = context;
    this.origins = origins;
    this.counters = counters;
  }

  /** Delivers an answer that usually meets {@code floor}: a shared read can have an earlier one. */
  void readKey(Key key, LogPosition floor, ReadPriority priority, Callback<Answer> callback) {

    SharedRead read = readsByKey.get(key);
    if (read != null && read.canServe(floor, priority)) {
      counters.coalescedBypassReads.increment();
      read.callbacks.add(callback);
      return;
    }
    counters.bypassReads.increment();
    read = new SharedRead(key, floor, priority);
    read.callbacks.add(callback);
    readsByKey.put(key, read);
    origins.createRead(key, floor, priority, read).start();
  }

  /** A read has high priority if its floor is that of its session. */
  private static long findSessionFloor(LogPosition floor, ReadPriority priority) {
    return priority == ReadPriority.HIGH ? floor.position() : 0;
  }

  private final class SharedRead implements Callback<OriginRead.Result> {
    final List<Callback<Answer>> callbacks = new ArrayList<>();
    private final Key key;
    private final long sessionFloor;

    SharedRead(Key key, LogPosition floor, ReadPriority priority) {
      this.key = key;
      sessionFloor = findSessionFloor(floor, priority);
    }

    /** Unlike a staleness floor, a session floor is often later than the answer in flight. */
    boolean canServe(LogPosition otherFloor, ReadPriority otherPriority) {
      return findSessionFloor(otherFloor, otherPriority) <= sessionFloor;
    }

    @Override
    public void onSuccess(OriginRead.Result result) {
      readsByKey.remove(key, this);
      callbacks.forEach(callback -> callback.onSuccess(result.signed().answer()));
    }

    @Override
    public void onFailure(RequestError error) {
      if (Errors.toFinalException(error) == null) {
        // The callers retry. Until then new ones join this read, which limits the key's read rate.
        context.schedule(FAILURE_DELAY_NANOS, () -> failCallbacks(error));
      } else {
        failCallbacks(error);
      }
    }

    private void failCallbacks(RequestError error) {
      readsByKey.remove(key, this);
      callbacks.forEach(callback -> callback.onFailure(error));
    }
  }
}
