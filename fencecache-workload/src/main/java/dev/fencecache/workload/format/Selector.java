package dev.fencecache.workload.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the fraction from {@code from} to {@code to} of a role's shuffled processes in a zone.
 *
 * @param role null for every role
 * @param zone an index, {@link #ANY_ZONE}, {@link #WITH_PRIMARY} or {@link #WITHOUT_PRIMARY}
 */
public record Selector(@Nullable TargetRole role, double from, double to, int zone) {
  public static final int ANY_ZONE = -1;
  public static final int WITH_PRIMARY = -2;

  /** The highest zone other than the primary's. */
  public static final int WITHOUT_PRIMARY = -3;

  public Selector(TargetRole role, double from, double to) {
    this(role, from, to, ANY_ZONE);
  }

  /** Returns the selected roles, which have no process in common. */
  public List<TargetRole> listRoles() {
    return role != null
        ? List.of(role)
        : Stream.of(TargetRole.values()).filter(other -> other != TargetRole.PRIMARY).toList();
  }

  public boolean dependsOnPrimary() {
    return role == TargetRole.PRIMARY || zone == WITH_PRIMARY || zone == WITHOUT_PRIMARY;
  }

  /** Returns the selected zone's index, or {@link #ANY_ZONE}. */
  public int resolveZone(int primaryZone, int zoneCount) {
    return switch (zone) {
      case WITH_PRIMARY -> primaryZone;
      case WITHOUT_PRIMARY -> primaryZone == zoneCount - 1 ? zoneCount - 2 : zoneCount - 1;
      default -> zone;
    };
  }

  String formatLabel() {
    String zoneLabel =
        switch (zone) {
          case ANY_ZONE -> "";
          case WITH_PRIMARY -> " in the zone with the primary";
          case WITHOUT_PRIMARY -> " in a zone without the primary";
          default -> " in zone " + zone;
        };
    return (role == null ? "all" : EnumNames.formatName(role)) + zoneLabel;
  }

  /** Returns the selected ids among {@code processIds}, which are one role's in the zone. */
  public List<String> selectProcesses(List<String> processIds, long seed) {
    if (processIds.isEmpty()) {
      return List.of();
    }
    var shuffled = new ArrayList<>(processIds);
    Collections.shuffle(shuffled, new SplittableRandom(seed + String.valueOf(role).hashCode()));
    int first = findFirstIndex(shuffled.size());
    return List.copyOf(shuffled.subList(first, first + countSelected(shuffled.size())));
  }

  int findFirstIndex(int processCount) {
    return (int) Math.min(Math.round(from * processCount), processCount - 1L);
  }

  public int countSelected(int processCount) {
    return (int) Math.max(1, Math.round(to * processCount) - Math.round(from * processCount));
  }
}
