package dev.fencecache.gateway;

import dev.fencecache.gateway.connection.ConnectionLimits;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.TlsContexts;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a gateway listens.
 *
 * @param accessPolicy the credentials of callers
 * @param tls null for plaintext
 */
public record GatewaySettings(
    InetSocketAddress respAddress,
    InetSocketAddress httpAddress,
    RedisWriteMode redisWriteMode,
    AccessPolicy accessPolicy,
    @Nullable TlsContexts tls,
    ConnectionLimits limits) {
  public GatewaySettings {
    accessPolicy.checkListenAddress(respAddress);
    accessPolicy.checkListenAddress(httpAddress);
  }
}
