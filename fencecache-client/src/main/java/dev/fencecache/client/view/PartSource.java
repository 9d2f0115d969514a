package dev.fencecache.client.view;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.List;
import java.util.function.Consumer;

/** The session in which an expansion reads the parts of a view, each as an ordinary key. */
public interface PartSource {
  /** Delivers an outcome for each of up to 1,000 keys, in order, possibly within the call. */
  void readParts(List<Key> keys, ReadRequirement requirement, Consumer<List<ReadOutcome>> callback);

  /** Returns an earlier answer's present age, or a negative number if it has expired. */
  long recheckStaleness(Answer answer);

  /** See {@code ProbeWindow.findListedPosition}. */
  long findListedPosition(Answer answer);
}
