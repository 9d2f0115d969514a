package dev.fencecache.core.cluster;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a process runs.
 *
 * @param zone the name of a group of hosts that can fail together; empty if unknown
 */
public record Location(String zone) {
  public static final Location UNKNOWN = new Location("");

  private static final Pattern ZONE_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  /** Returns the location in {@code zone}, or throws {@link IllegalArgumentException}. */
  public static Location ofZone(String zone) {
    if (!ZONE_SYNTAX.matcher(zone).matches()) {
      throw new IllegalArgumentException("zone=" + zone + " must match " + ZONE_SYNTAX);
    }
    return new Location(zone);
  }

  public boolean isKnown() {
    return !zone.isEmpty();
  }

  /** Returns whether this location is known, and {@code member} is in its zone. */
  public boolean containsMember(Member member) {
    return isKnown() && zone.equals(member.location().zone());
  }

  // The JDK's cache of generated record methods would keep a closed client's class loader alive.
  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Location other && zone.equals(other.zone);
  }

  @Override
  public int hashCode() {
    return zone.hashCode();
  }
}
