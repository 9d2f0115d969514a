package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.ProbeOperation;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import java.util.List;

/** A probe that also obtains the fences of the keys that its session reads next. */
public final class KeyedProbeOperation extends ProbeOperation {
  private final FenceReader fences;
  private final List<Key> keys;
  private boolean sent;

  public KeyedProbeOperation(
      Reader reader,
      SessionState session,
      List<Key> keys,
      long timeoutNanos,
      ResultCallback<LogPosition> callback) {
    super(reader.scheduler, session, reader.clock.readNanos(), timeoutNanos, null, callback);
    this.fences = reader.fences;
    this.keys = keys;
  }

  @Override
  protected void requestProbe() {
    if (sent) {
      awaitProbe();
      return;
    }
    sent = true;
    fences.probeWithKeys(
        keys,
        result -> {
          if (result == null) {
            awaitProbe();
          } else {
            onProbe(result);
          }
        });
  }
}
