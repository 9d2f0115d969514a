package dev.fencecache.transport;

import dev.fencecache.core.runtime.CredentialDigest;
import dev.fencecache.core.runtime.Permission;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Maps the credentials that a listener accepts to their permissions. Immutable, except for the
 * permissions of a revocable grant.
 */
public final class AccessPolicy {
  /** Accepts no one. */
  public static final AccessPolicy NONE = new AccessPolicy(List.of());

  /** The credential of a peer that has none. A listener accepts it on loopback only. */
  public static final String ANONYMOUS = "";

  private record Grant(CredentialDigest digest, Set<Permission> permissions, boolean revocable) {}

  private final List<Grant> grants;

  private AccessPolicy(List<Grant> grants) {
    this.grants = grants;
  }

  /** Returns a policy that also grants {@code permissions} to holders of {@code credential}. */
  public AccessPolicy withGrant(String credential, Permission... permissions) {
    return withGrants(List.of(CredentialDigest.computeDigest(credential)), permissions);
  }

  public AccessPolicy withGrants(List<CredentialDigest> digests, Permission... permissions) {
    var extended = new ArrayList<>(grants);
    digests.forEach(digest -> extended.add(new Grant(digest, Set.of(permissions), false)));
    return new AccessPolicy(extended);
  }

  /**
   * Returns a policy that grants the current elements of {@code permissions} to a credential
   * without another grant. The caller may change that thread-safe set, which also affects open
   * connections.
   */
  public AccessPolicy withRevocableGrant(CredentialDigest digest, Set<Permission> permissions) {
    var extended = new ArrayList<>(grants);
    extended.add(new Grant(digest, Collections.unmodifiableSet(permissions), true));
    return new AccessPolicy(extended);
  }

  /**
   * Returns the permissions of {@code credential}, empty if it is unknown. The comparison takes
   * constant time.
   */
  public Set<Permission> findPermissions(String credential) {
    CredentialDigest presented = CredentialDigest.computeDigest(credential);
    Set<Permission> permissions = EnumSet.noneOf(Permission.class);
    Set<Permission> revocablePermissions = permissions;
    for (Grant grant : grants) {
      if (presented.matchesDigest(grant.digest())) {
        if (grant.revocable()) {
          revocablePermissions = grant.permissions();
        } else {
          permissions.addAll(grant.permissions());
        }
      }
    }
    return permissions.isEmpty() ? revocablePermissions : permissions;
  }

  /**
   * Throws {@link IllegalArgumentException} if anonymous peers could connect from beyond loopback.
   */
  public void checkListenAddress(InetSocketAddress address) {
    if (address.isUnresolved()) {
      throw new IllegalArgumentException(
          "listen host=" + address.getHostString() + " does not resolve");
    }
    if (!address.getAddress().isLoopbackAddress() && !findPermissions(ANONYMOUS).isEmpty()) {
      throw new IllegalArgumentException(
          "listen host="
              + address.getHostString()
              + " is not loopback, so authentication is required");
    }
  }
}
