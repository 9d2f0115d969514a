package dev.fencecache.workload.format;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fault in force from {@code startMicros} until {@code endMicros}.
 *
 * @param peer the other side of a partition
 * @param allPaths whether a throttle also caps the records that the origin sends to cache nodes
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
    boolean allPaths,
    double amount) {

  /**
   * The time after the end of a {@code host_loss} in which its clients start and get no request.
   */
  static final long CLIENT_START_MICROS = 10_000_000;

  /** The value of the {@code type} field. */
  public enum Kind {
    KILL,
    PAUSE,
    HOST_LOSS,
    PARTITION,
    NETWORK_DELAY,
    REPLICA_LAG,
    INVALIDATION_THROTTLE,
    PROMOTE,
    CLOCK_STEP
  }

  /** Returns whether the target or the peer can select a process of {@code role}. */
  public boolean involvesRole(TargetRole role) {
    return streamSelectors().anyMatch(selector -> selector.listRoles().contains(role));
  }

  /** Returns whether the selected processes depend on which process is the primary. */
  public boolean dependsOnPrimary() {
    return streamSelectors().anyMatch(Selector::dependsOnPrimary);
  }

  /** Returns whether the fault can interrupt the primary or leave it without a majority. */
  public boolean affectsPrimary() {
    return kind == Kind.PROMOTE
        || involvesRole(TargetRole.PRIMARY)
        || streamSelectors()
            .anyMatch(
                selector ->
                    selector.listRoles().contains(TargetRole.PRIMARY_GROUP)
                        && selector.zone() != Selector.WITHOUT_PRIMARY);
  }

  /** Returns whether the fault works through signals, which any program obeys. */
  public boolean stopsProcess() {
    return kind == Kind.KILL || kind == Kind.PAUSE || kind == Kind.HOST_LOSS;
  }

  public boolean losesClients() {
    return kind == Kind.HOST_LOSS && involvesRole(TargetRole.CLIENT);
  }

  /** Returns when the clients of a {@code host_loss} get requests again. */
  public long getClientReturnMicros() {
    return endMicros + CLIENT_START_MICROS;
  }

  boolean wipesPrimaryGroup() {
    return wipe && (involvesRole(TargetRole.PRIMARY) || involvesRole(TargetRole.PRIMARY_GROUP));
  }

  public boolean overlapsInterval(long fromMicros, long toMicros) {
    return startMicros < toMicros && fromMicros < endMicros;
  }

  /** Returns a short label such as {@code kill cache}. */
  public String formatLabel() {
    return EnumNames.formatName(kind)
        + " "
        + target.formatLabel()
        + (peer == null ? "" : (oneWay ? " to " : " from ") + peer.formatLabel());
  }

  private Stream<Selector> streamSelectors() {
    return peer == null ? Stream.of(target) : Stream.of(target, peer);
  }
}
