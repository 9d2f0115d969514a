package dev.fencecache.simulatedruntime.database;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import org.jspecify.annotations.Nullable;

/**
 * A write as the database recorded it.
 *
 * @param value null for a delete
 * @param committedAtNanos the simulation's true time at which the write became visible
 */
public record CommittedWrite(
    Key key,
    byte @Nullable [] value,
    long version,
    long position,
    long slotSequence,
    long committedAtNanos) {

  public OutboxRecord toRecord() {
    return new OutboxRecord(position, key, slotSequence);
  }
}
