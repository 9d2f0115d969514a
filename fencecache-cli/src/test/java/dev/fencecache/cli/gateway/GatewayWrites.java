package dev.fencecache.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import redis.clients.jedis.Jedis;

/** Writes through a gateway with Jedis, each under a new permit. */
public final class GatewayWrites {
  private GatewayWrites() {}

  public static String drawPermit(Jedis jedis) {
    return new String((byte[]) sendCommand(jedis, "DB.PERMIT"), UTF_8);
  }

  /** Returns the new version. */
  public static long putValue(Jedis jedis, String key, String value) {
    return (Long) sendCommand(jedis, "DB.PUT", key, value, "PERMIT", drawPermit(jedis));
  }

  public static void deleteRow(Jedis jedis, String key) {
    sendCommand(jedis, "DB.DELETE", key, "PERMIT", drawPermit(jedis));
  }

  static Object sendCommand(Jedis jedis, String name, String... arguments) {
    return jedis.sendCommand(() -> name.getBytes(UTF_8), arguments);
  }
}
