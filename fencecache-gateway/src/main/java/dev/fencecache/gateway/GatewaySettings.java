package dev.fencecache.gateway;

import dev.fencecache.gateway.connection.ConnectionLimits;
import dev.fencecache.gateway.resp.RedisWriteMode;

/**
 * How a gateway serves the connections of all its listeners.
 *
 * @param threadCount the event loops to use, or 0 for as many as the load needs, up to one per
 *     processor
 */
public record GatewaySettings(
    RedisWriteMode redisWriteMode, ConnectionLimits limits, int threadCount) {}
