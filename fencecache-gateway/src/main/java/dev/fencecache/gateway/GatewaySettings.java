package dev.fencecache.gateway;

import dev.fencecache.gateway.connection.ConnectionLimits;
import dev.fencecache.gateway.resp.RedisWriteMode;

/** How a gateway serves the connections of all its listeners. */
public record GatewaySettings(RedisWriteMode redisWriteMode, ConnectionLimits limits) {}
