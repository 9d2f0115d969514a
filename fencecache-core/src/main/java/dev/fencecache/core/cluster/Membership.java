package dev.fencecache.core.cluster;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The member list that all nodes and clients share. An outdated one costs time, never a wrong
 * answer.
 *
 * @param version 0 for the membership in the configuration file; each change stored in the row
 *     {@link #ROW_KEY} increments it
 * @param copyCount how many nodes at the head of a slot's preference list keep its values, unless
 *     the cache nodes are in several zones
 */
public record Membership(long version, List<Member> members, int copyCount) {
  /** Only {@link Permission#ADMIN} may write a key with this prefix. */
  public static final String RESERVED_PREFIX = "__fencecache:";

  public static final Key ROW_KEY = Key.of(RESERVED_PREFIX + "members");

  /** The membership of a client that has not reached a seed. */
  public static final Membership EMPTY = new Membership(-1, List.of(), 1);

  public Membership {
    members = List.copyOf(members);

    Limits.checkRange("copy_count", copyCount, 1, Placement.MAX_PREFERENCE_COUNT);
  }

  public Membership withVersion(long newVersion) {
    return new Membership(newVersion, members, copyCount);
  }

  /** Returns the location of the member {@code nodeId}, or {@code fallback} if it has none. */
  public Location findLocation(String nodeId, Location fallback) {
    return findMember(nodeId).map(Member::location).filter(Location::isKnown).orElse(fallback);
  }

  /** Unlike {@link Member#equals}, it also compares the members' locations. */
  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Membership other
        && version == other.version
        && copyCount == other.copyCount
        && members.equals(other.members)
        && listLocations(members).equals(listLocations(other.members));
  }

  @Override
  public int hashCode() {
    return members.hashCode();
  }

  static List<Location> listLocations(List<Member> members) {
    return members.stream().map(Member::location).toList();
  }

  public List<Member> getMembers(Role role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  public Optional<Member> findMember(String id) {
    return members.stream().filter(member -> member.id().equals(id)).findFirst();
  }
}
