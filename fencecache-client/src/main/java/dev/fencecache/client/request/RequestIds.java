package dev.fencecache.client.request;

import dev.fencecache.core.data.RequestId;
import java.util.UUID;

/** Generates the request ids of the Java client and the gateway. */
public final class RequestIds {
  private RequestIds() {}

  /**
   * Clones of a JVM snapshot share their heap, so no id may follow from it alone. The clock covers
   * a {@code SecureRandom} provider that does not read the kernel's generator each time.
   */
  public static RequestId generateId() {
    UUID random = UUID.randomUUID();
    return RequestId.createTimestamped(
        random.getMostSignificantBits() ^ random.getLeastSignificantBits() ^ System.nanoTime(),
        (byte) random.getLeastSignificantBits(),
        System.currentTimeMillis());
  }
}
