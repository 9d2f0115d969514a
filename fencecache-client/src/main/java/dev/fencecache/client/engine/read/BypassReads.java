package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.EngineComponents;
import dev.fencecache.client.engine.operation.Errors;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Origin reads made when no cache node is reachable, and so no lease coalesces them. Concurrent
 * reads of a key share one instead. Confined to the event loop.
 */
public final class BypassReads {
  private static final long FAILURE_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private final Map<Key, SharedRead> readsByKey = new HashMap<>();

  /** Delivers an answer that usually meets {@code floor}: a shared read can have an earlier one. */
  void readKey(
      EngineComponents engine,
      Key key,
      LogPosition floor,
      ReadPriority priority,
      Callback<Answer> callback) {
    SharedRead read = readsByKey.get(key);
    if (read != null && read.canServe(floor, priority)) {
      engine.counters.coalescedBypassReads.increment();
      read.callbacks.add(callback);
      return;
    }
    engine.counters.bypassReads.increment();
    read = new SharedRead(engine, key, floor, priority);
    read.callbacks.add(callback);
    readsByKey.put(key, read);
    read.start();
  }

  /** A read has high priority if its floor is that of its session. */
  private static long findSessionFloor(LogPosition floor, ReadPriority priority) {
    return priority == ReadPriority.HIGH ? floor.position() : 0;
  }

  private final class SharedRead extends OriginRead {
    final List<Callback<Answer>> callbacks = new ArrayList<>();
    private final long sessionFloor;

    SharedRead(EngineComponents engine, Key key, LogPosition floor, ReadPriority priority) {
      super(engine, key, floor, priority);
      sessionFloor = findSessionFloor(floor, priority);
    }

    /** Unlike a staleness floor, a session floor is often later than the answer in flight. */
    boolean canServe(LogPosition otherFloor, ReadPriority otherPriority) {
      return findSessionFloor(otherFloor, otherPriority) <= sessionFloor;
    }

    @Override
    void onAnswer(SignedAnswer answer, @Nullable LogPosition probe) {
      readsByKey.remove(key, this);
      callbacks.forEach(callback -> callback.onSuccess(answer.answer()));
    }

    @Override
    void onFailure(RequestError error) {
      if (Errors.toFinalException(error) == null) {
        // The callers retry. Until then new ones join this read, which limits the key's read rate.
        engine.context.schedule(FAILURE_DELAY_NANOS, () -> failCallbacks(error));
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
