package dev.fencecache.workload.peer;

import dev.fencecache.core.data.Key;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Cache-aside with the leases of memcached's meta protocol. A miss creates a placeholder and grants
 * one reader the right to fill it (flag W), while others are told to wait (flag Z). The fill is
 * conditional on the placeholder's CAS value, so a writer's delete voids it.
 */
final class MemcachedLeaseProtocol implements CacheProtocol {
  /** Keys are sent in base64, which must fit memcached's limit of 250 bytes. */
  static final int MAX_KEY_BYTES = 186;

  // memcached's clock has a resolution of one second, so this lasts at least one.
  private static final int LEASE_SECONDS = 2;
  private static final int TIME_TO_LIVE_SECONDS = 3600;

  @Override
  public int parsePayloadLength(String line) {
    return line.startsWith("VA ")
        ? Integer.parseInt(findToken(line, " "))
        : PipelinedConnection.NO_PAYLOAD;
  }

  @Override
  public CompletableFuture<Lookup> lookUpKey(PipelinedConnection server, Key key) {
    return server
        .sendCommand(formatCommand("mg", key, "b v c N" + LEASE_SECONDS))
        .thenApply(
            reply -> {
              if (reply.payload() == null) {
                return new Lookup.Miss(false, entry -> {});
              }
              if (reply.line().contains(" W")) {
                return new Lookup.Miss(
                    true, entry -> finishLease(server, key, findToken(reply.line(), " c"), entry));
              }
              return reply.line().contains(" Z")
                  ? new Lookup.Leased()
                  : new Lookup.Hit(reply.payload(), false);
            });
  }

  @Override
  public CompletableFuture<?> deleteKey(PipelinedConnection server, Key key) {
    return server.sendCommand(formatCommand("md", key, "b"));
  }

  private static void finishLease(
      PipelinedConnection server, Key key, String casValue, byte @Nullable [] entry) {
    var _ =
        entry == null
            ? server.sendCommand(formatCommand("md", key, "b C" + casValue))
            : server.sendCommand(
                formatCommand(
                    "ms", key, entry.length + " b T" + TIME_TO_LIVE_SECONDS + " C" + casValue),
                entry,
                PipelinedConnection.LINE_END);
  }

  /** Returns the text from the first {@code prefix} in {@code line} to the next space. */
  private static String findToken(String line, String prefix) {
    int start = line.indexOf(prefix) + prefix.length();
    int end = line.indexOf(' ', start);
    return line.substring(start, end < 0 ? line.length() : end);
  }

  private static byte[] formatCommand(String name, Key key, String arguments) {
    return (name
            + " "
            + Base64.getEncoder().encodeToString(key.getBytes())
            + " "
            + arguments
            + "\r\n")
        .getBytes(StandardCharsets.US_ASCII);
  }
}
