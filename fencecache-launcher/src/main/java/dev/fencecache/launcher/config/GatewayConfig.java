package dev.fencecache.launcher.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.fencecache.core.data.Limits;
import dev.fencecache.gateway.GatewaySettings;
import dev.fencecache.gateway.connection.ConnectionLimits;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The settings of every gateway.
 *
 * @param redisWriteModes the mode of each gateway's RESP listener, by node id; the default rejects
 * @param bufferMemory the memory for the requests, answers and replies of all connections
 * @param nearCacheMemory the memory for the near cache of the gateway's client
 * @param sharedSession whether callers without tokens keep P3 and P4 across gateways
 * @param threads the event loops for connections, or 0 for as many as the load needs
 */
public record GatewayConfig(
    Map<String, RedisWriteMode> redisWriteModes,
    int maxConnectionCount,
    ByteSize bufferMemory,
    ByteSize nearCacheMemory,
    boolean sharedSession,
    int threads) {
  private static final int MAX_THREADS = 256;

  public static final GatewayConfig DEFAULTS = applyDefaults(null, null, null, null, null, null);

  public GatewayConfig {
    redisWriteModes = Map.copyOf(redisWriteModes);
    Limits.checkRange("threads", threads, 0, MAX_THREADS);
    var _ = createLimits(maxConnectionCount, bufferMemory);
  }

  @JsonCreator
  static GatewayConfig applyDefaults(
      @JsonProperty("redis_write_modes") @Nullable Map<String, RedisWriteMode> redisWriteModes,
      @JsonProperty("max_connection_count") @Nullable Integer maxConnectionCount,
      @JsonProperty("buffer_memory") @Nullable ByteSize bufferMemory,
      @JsonProperty("near_cache_memory") @Nullable ByteSize nearCacheMemory,
      @JsonProperty("shared_session") @Nullable Boolean sharedSession,
      @JsonProperty("threads") @Nullable Integer threads) {
    return new GatewayConfig(
        Objects.requireNonNullElse(redisWriteModes, Map.of()),
        Objects.requireNonNullElse(
            maxConnectionCount, ConnectionLimits.DEFAULTS.maxConnectionCount()),
        Objects.requireNonNullElse(
            bufferMemory, new ByteSize(ConnectionLimits.DEFAULTS.maxBufferedBytes())),
        Objects.requireNonNullElse(nearCacheMemory, ByteSize.ofMebibytes(256)),
        Objects.requireNonNullElse(sharedSession, true),
        Objects.requireNonNullElse(threads, 0));
  }

  /** Throws {@link IllegalArgumentException} if a write mode names none of {@code gateways}. */
  public void checkWriteModes(List<MemberConfig> gateways) {
    List<String> gatewayIds = gateways.stream().map(MemberConfig::id).toList();
    for (String nodeId : new TreeSet<>(redisWriteModes.keySet())) {
      if (!gatewayIds.contains(nodeId)) {
        throw new IllegalArgumentException(
            "gateway.redis_write_modes has node_id=%s, which is not one of gateways=%s"
                .formatted(nodeId, gatewayIds));
      }
    }
  }

  GatewayConfig withoutGateway(String nodeId) {
    var modes = new HashMap<>(redisWriteModes);
    modes.remove(nodeId);
    return new GatewayConfig(
        modes, maxConnectionCount, bufferMemory, nearCacheMemory, sharedSession, threads);
  }

  public GatewayConfig withMemory(ByteSize newBufferMemory, ByteSize newNearCacheMemory) {
    return new GatewayConfig(
        redisWriteModes,
        maxConnectionCount,
        newBufferMemory,
        newNearCacheMemory,
        sharedSession,
        threads);
  }

  /** Returns these settings for a gateway that serves its own host. */
  public GatewayConfig forHost(ByteSize hostNearCacheMemory) {
    return new GatewayConfig(
        Map.of(),
        maxConnectionCount,
        bufferMemory,
        hostNearCacheMemory,
        /* sharedSession= */ true,
        threads);
  }

  public RedisWriteMode findRedisWriteMode(String nodeId) {
    return redisWriteModes.getOrDefault(nodeId, RedisWriteMode.REJECT);
  }

  /** Returns the maximum heap. The collector can round a large value up to twice its size. */
  public long computeHeapBytes() {
    return (512L << 20) + 2 * (bufferMemory.byteCount() + nearCacheMemory.byteCount());
  }

  public GatewaySettings toSettings(RedisWriteMode redisWriteMode) {
    return new GatewaySettings(
        redisWriteMode, createLimits(maxConnectionCount, bufferMemory), threads);
  }

  private static ConnectionLimits createLimits(int maxConnectionCount, ByteSize bufferMemory) {
    return new ConnectionLimits(
        maxConnectionCount, bufferMemory.byteCount(), ConnectionLimits.DEFAULTS.stallTimeout());
  }
}
