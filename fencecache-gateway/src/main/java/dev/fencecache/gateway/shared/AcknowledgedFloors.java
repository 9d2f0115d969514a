package dev.fencecache.gateway.shared;

import dev.fencecache.gateway.shared.GatewayMessage.KeyFloor;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The floors that every holder of a lease has acknowledged. Forgetting one only causes another
 * update. Confined to the event loop.
 */
final class AcknowledgedFloors {
  private static final int MAX_KEY_COUNT = 4 * GatewayMessage.MAX_KEY_FLOOR_COUNT;

  // By key hash, in the order of acknowledgement.
  private final LinkedHashMap<Long, Long> keyFloors = new LinkedHashMap<>();
  private final ExpiredPosition expiredPosition = new ExpiredPosition();
  private long baseFloor;

  long getBaseFloor() {
    return baseFloor;
  }

  boolean coversState(long keyHash, long position) {
    return position <= baseFloor || position <= keyFloors.getOrDefault(keyHash, 0L);
  }

  void raiseFloors(long newBaseFloor, List<KeyFloor> newKeyFloors) {
    baseFloor = Math.max(baseFloor, newBaseFloor);
    for (KeyFloor floor : newKeyFloors) {
      if (!coversState(floor.keyHash(), floor.position())) {
        keyFloors.putLast(floor.keyHash(), floor.position());
      }
    }
    while (keyFloors.size() > MAX_KEY_COUNT
        || (!keyFloors.isEmpty() && keyFloors.firstEntry().getValue() <= baseFloor)) {
      keyFloors.pollFirstEntry();
    }
  }

  /** Records that {@code position} exists at {@code nowNanos}. */
  void addSample(long nowNanos, long position) {
    expiredPosition.addSample(nowNanos, position);
  }

  /**
   * Returns a position that every staleness floor has passed, so that it costs no holder a read as
   * the floor of all keys.
   */
  long getExpiredPosition() {
    return expiredPosition.getPosition();
  }
}
