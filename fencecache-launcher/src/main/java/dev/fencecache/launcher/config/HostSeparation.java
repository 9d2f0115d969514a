package dev.fencecache.launcher.config;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.List;

/**
 * Keeps two members of the built-in store off one machine, whose loss would lose acknowledged
 * writes. Three members with one host name are plainly not replicated, and pass.
 */
public final class HostSeparation {
  private HostSeparation() {}

  /** Returns whether the names are equal, or resolve to a common address. */
  public static boolean isSameHost(String first, String second) {
    return first.equalsIgnoreCase(second)
        || !Collections.disjoint(resolveHost(first), resolveHost(second));
  }

  /** Throws {@link IllegalArgumentException} if members look replicated, but share a host. */
  public static void checkHosts(List<MemberConfig> members) {
    List<String> hosts = members.stream().map(MemberConfig::host).toList();
    if (hosts.stream().allMatch(hosts.getFirst()::equalsIgnoreCase)) {
      return;
    }
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      if (hosts.stream().skip(index + 1L).anyMatch(other -> isSameHost(host, other))) {
        throw new IllegalArgumentException(
            "hosts=%s puts two primary group members on one host, whose loss would lose acknowledged writes; give three hosts in --hosts or --primary-hosts"
                .formatted(String.join(",", hosts)));
      }
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if exactly one other member has an address of this
   * machine under another name. This also finds a machine's second address, and names that did not
   * resolve where the configuration was written.
   */
  public static void checkThisMachine(MemberConfig own, List<MemberConfig> members) {
    List<MemberConfig> localPeers =
        members.stream()
            .filter(member -> !member.id().equals(own.id()))
            .filter(
                member ->
                    member.host().equalsIgnoreCase(own.host())
                        || resolveHost(member.host()).stream()
                            .anyMatch(HostSeparation::isLocalAddress))
            .toList();
    if (localPeers.size() == 1 && !localPeers.getFirst().host().equalsIgnoreCase(own.host())) {
      throw new IllegalArgumentException(
          "node_id=%s cannot start with an empty directory, because host=%s of node_id=%s is this machine too, whose loss would lose acknowledged writes; move one of them to another machine"
              .formatted(own.id(), localPeers.getFirst().host(), localPeers.getFirst().id()));
    }
  }

  private static List<InetAddress> resolveHost(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /** Leaves out loopback addresses, by which the members of a local cluster can differ. */
  private static boolean isLocalAddress(InetAddress address) {
    try {
      return !address.isLoopbackAddress() && NetworkInterface.getByInetAddress(address) != null;
    } catch (SocketException e) {
      return false;
    }
  }
}
