package dev.fencecache.transport;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.Limits;
import org.jspecify.annotations.Nullable;

/**
 * How a process connects and what it accepts.
 *
 * @param credential presented on outbound connections
 * @param accessPolicy applied to accepted connections
 * @param tls null for plaintext in both directions
 * @param maxConnectionCount clients beyond this count are refused. A client is the connections with
 *     one peer id, and nodes do not count
 * @param maxBufferedBytes limit on the send and receive buffers of all connections together; above
 *     it, the connections that buffer the most are closed
 */
public record TransportSettings(
    String credential,
    AccessPolicy accessPolicy,
    @Nullable TlsContexts tls,
    MessageCodec codec,
    int maxConnectionCount,
    long maxBufferedBytes) {
  public TransportSettings {
    Limits.checkRange("max_connection_count", maxConnectionCount, 1, Integer.MAX_VALUE);
    Limits.checkRange(
        "max_buffered_bytes", maxBufferedBytes, MessageCodec.MAX_MESSAGE_BYTES, Long.MAX_VALUE);
  }

  /** Returns plaintext settings that connect anonymously and accept no one. */
  public static TransportSettings createDefault() {
    return new TransportSettings(
        AccessPolicy.ANONYMOUS, AccessPolicy.NONE, null, new MessageCodec(), 10_000, 128L << 20);
  }

  public TransportSettings withCredential(String credential) {
    return new TransportSettings(
        credential, accessPolicy, tls, codec, maxConnectionCount, maxBufferedBytes);
  }

  public TransportSettings withAccessPolicy(AccessPolicy accessPolicy) {
    return new TransportSettings(
        credential, accessPolicy, tls, codec, maxConnectionCount, maxBufferedBytes);
  }

  public TransportSettings withTls(@Nullable TlsContexts tls) {
    return new TransportSettings(
        credential, accessPolicy, tls, codec, maxConnectionCount, maxBufferedBytes);
  }

  public TransportSettings withCodec(MessageCodec codec) {
    return new TransportSettings(
        credential, accessPolicy, tls, codec, maxConnectionCount, maxBufferedBytes);
  }

  public TransportSettings withLimits(int maxConnectionCount, long maxBufferedBytes) {
    return new TransportSettings(
        credential, accessPolicy, tls, codec, maxConnectionCount, maxBufferedBytes);
  }

  /** Omits the credential. */
  @Override
  public String toString() {
    return "TransportSettings[tls=" + (tls != null) + "]";
  }
}
