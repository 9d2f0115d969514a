package dev.fencecache.simulatedruntime;

import dev.fencecache.core.message.Message;

/**
 * Decides the fate of each message in a {@link SimulatedNetwork}. The defaults are a healthy LAN.
 */
public interface LinkBehavior {
  int DEFAULT_HIGH_WATERMARK = 256;

  /** Returns the one-way delay of the next message. A connection's messages stay in order. */
  default long drawDelayNanos(String senderId, String receiverId) {
    return 100_000;
  }

  /**
   * Returns how often {@code message} is delivered: 0 loses it, and 2 adds a duplicate that can
   * arrive out of order.
   */
  default int drawDeliveryCount(String senderId, String receiverId, Message message) {
    return 1;
  }

  /** Returns what the receiver of {@code message} gets. */
  default Message transferMessage(Message message) {
    return message;
  }

  /** Returns the number of unprocessed messages at which a new connection is unwritable. */
  default int drawHighWatermark() {
    return DEFAULT_HIGH_WATERMARK;
  }
}
