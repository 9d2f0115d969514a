package dev.fencecache.gateway.shared;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.cluster.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Names a gateway in the roster and in leases by its member and its listening socket. Two running
 * processes of one member are then separate gateways, while a restarted process takes over the
 * entry of its predecessor.
 */
public final class GatewayIdentity {
  private static final char SEPARATOR = ' ';

  private GatewayIdentity() {}

  /** Returns an id that no other process has while this one listens at {@code boundAddress}. */
  public static String createSocketId(InetSocketAddress boundAddress) {
    try {
      String scope =
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
              + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
      return UUID.nameUUIDFromBytes((scope + boundAddress).getBytes(UTF_8)).toString();
    } catch (IOException e) {
      // Without Linux's /proc, nothing shows that an earlier process had the same socket address.
      return UUID.randomUUID().toString();
    }
  }

  static Member addSocketId(Member member, String socketId) {
    return replaceId(member, member.id() + SEPARATOR + socketId);
  }

  static Member removeSocketId(Member gateway) {
    int index = gateway.id().indexOf(SEPARATOR);
    return index < 0 ? gateway : replaceId(gateway, gateway.id().substring(0, index));
  }

  private static Member replaceId(Member member, String id) {
    return new Member(id, member.role(), member.host(), member.port());
  }
}
