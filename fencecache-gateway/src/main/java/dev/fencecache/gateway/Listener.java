package dev.fencecache.gateway;

import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.TlsContexts;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * One socket on which a gateway accepts connections.
 *
 * @param address a TCP address or a {@link UnixDomainSocketAddress}
 * @param accessPolicy the credentials of callers
 * @param tls null for plaintext
 */
public record Listener(
    Protocol protocol,
    SocketAddress address,
    AccessPolicy accessPolicy,
    @Nullable TlsContexts tls) {
  /** What a listener's callers send. */
  public enum Protocol {
    RESP,
    HTTP
  }

  public Listener {
    if (address instanceof InetSocketAddress tcpAddress) {
      accessPolicy.checkListenAddress(tcpAddress);
    }
  }
}
