package dev.fencecache.gateway.shared;

import dev.fencecache.gateway.shared.GatewayMessage.KeyFloor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The floors that every holder of a lease has acknowledged. Forgetting one only causes another
 * update. Confined to the event loop, except {@link #coversState}.
 */
final class AcknowledgedFloors {
  private static final int MAX_KEY_COUNT = 4 * GatewayMessage.MAX_KEY_FLOOR_COUNT;

  private final Map<Long, Long> keyFloors = new ConcurrentHashMap<>();
  private final ArrayDeque<KeyFloor> acknowledgementOrder = new ArrayDeque<>();
  private volatile long baseFloor;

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
        keyFloors.put(floor.keyHash(), floor.position());
        acknowledgementOrder.add(floor);
      }
    }
    while (acknowledgementOrder.size() > MAX_KEY_COUNT
        || (!acknowledgementOrder.isEmpty()
            && acknowledgementOrder.element().position() <= baseFloor)) {
      KeyFloor oldest = acknowledgementOrder.remove();
      keyFloors.remove(oldest.keyHash(), oldest.position());
    }
  }
}
