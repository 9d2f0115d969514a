package dev.fencecache.gateway.shared;

import dev.fencecache.core.data.LogPosition;

/** The floors of a gateway's session. A floor of a history that the session has left is ignored. */
public interface SessionFloors {
  void raiseBaseFloor(LogPosition floor);

  void raiseKeyFloor(long keyHash, LogPosition floor);
}
