package dev.fencecache.client.engine.read;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;

/** States that no write to one key has a position in {@code (position, through]}. */
record KeyFence(long position, LogPosition through) {
  /** Returns whether an answer that meets this fence meets {@code floor} once it is extended. */
  boolean reachesFloor(LogPosition floor) {
    return through.historyId() == floor.historyId() && through.position() >= floor.position();
  }

  /** Returns the floor that a source must meet for a read with {@code floor}. */
  LogPosition lowerFloor(LogPosition floor) {
    return reachesFloor(floor) && position < floor.position()
        ? new LogPosition(floor.historyId(), position)
        : floor;
  }

  Answer extendAnswer(Answer answer) {
    return answer.historyId() == through.historyId() && answer.validThrough() >= position
        ? answer.extendThrough(through.position())
        : answer;
  }
}
