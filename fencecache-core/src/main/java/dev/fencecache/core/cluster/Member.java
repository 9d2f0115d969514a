package dev.fencecache.core.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A node's stable id, its role, the address at which it speaks the cluster protocol, and its
 * location. Equality ignores the location, so that a change of zones closes no connection.
 */
public record Member(String id, Role role, String host, int port, Location location) {
  public Member(String id, Role role, String host, int port) {
    this(id, role, host, port, Location.UNKNOWN);
  }

  // The JDK's cache of generated record methods would keep a closed client's class loader alive.
  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Member other
        && id.equals(other.id)
        && role == other.role
        && host.equals(other.host)
        && port == other.port;
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }
}
