package dev.fencecache.workload.format;

import org.jspecify.annotations.Nullable;

/**
 * A fault in force from {@code startMicros} until {@code endMicros}.
 *
 * @param peer the other side of a partition
 * @param amount milliseconds of delay, lag or clock offset, or records per second of a throttle
 */
public record Fault(
    Kind kind,
    Selector target,
    long startMicros,
    long endMicros,
    @Nullable Selector peer,
    boolean oneWay,
    boolean wipe,
    double amount) {

  /** The value of the {@code type} field. */
  public enum Kind {
    KILL,
    PAUSE,
    PARTITION,
    NETWORK_DELAY,
    REPLICA_LAG,
    INVALIDATION_THROTTLE,
    PROMOTE,
    CLOCK_STEP
  }

  /** Returns whether the target or the peer has {@code role}. */
  public boolean involvesRole(TargetRole role) {
    return target.role() == role || (peer != null && peer.role() == role);
  }

  public boolean affectsPrimary() {
    return kind == Kind.PROMOTE
        || involvesRole(TargetRole.PRIMARY)
        || involvesRole(TargetRole.PRIMARY_GROUP);
  }

  public boolean overlapsInterval(long fromMicros, long toMicros) {
    return startMicros < toMicros && fromMicros < endMicros;
  }

  /** Returns a short label such as {@code kill cache}. */
  public String formatLabel() {
    return EnumNames.formatName(kind)
        + " "
        + EnumNames.formatName(target.role())
        + (peer == null ? "" : (oneWay ? " to " : " from ") + EnumNames.formatName(peer.role()));
  }
}
