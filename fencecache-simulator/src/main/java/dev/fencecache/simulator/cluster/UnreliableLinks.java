package dev.fencecache.simulator.cluster;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.simulatedruntime.LinkBehavior;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loses, duplicates and delays messages, and shows each one to the registered interceptors. */
public final class UnreliableLinks implements LinkBehavior {
  private static final long MIN_DELAY_NANOS = 50_000;
  private static final long MAX_HEALTHY_DELAY_NANOS = 500_000;
  private static final int SMALL_HIGH_WATERMARK = 6;

  /** Sees a message as it is sent. */
  @FunctionalInterface
  public interface Interceptor {
    /** Returns false to lose the message. */
    boolean interceptMessage(String senderId, String receiverId, Message message);
  }

  private final RandomGenerator random;
  private final ByteBuf buffer = Unpooled.buffer();
  private List<Interceptor> interceptors = List.of();
  private double lossShare;
  private double duplicateShare;
  private long maxExtraDelayNanos;
  private boolean smallBuffers;
  private @Nullable MessageCodec codec;

  UnreliableLinks(RandomGenerator random) {
    this.random = random;
  }

  /** Registers {@code interceptor}, and returns the action that removes it. */
  public Runnable addInterceptor(Interceptor interceptor) {
    interceptors = Stream.concat(interceptors.stream(), Stream.of(interceptor)).toList();
    return () ->
        interceptors = interceptors.stream().filter(other -> !other.equals(interceptor)).toList();
  }

  public void setLossShare(double share) {
    lossShare = share;
  }

  public void setDuplicateShare(double share) {
    duplicateShare = share;
  }

  /** Delays one message in eight, and those behind it, by up to {@code delayNanos}. */
  public void setMaxExtraDelay(long delayNanos) {
    maxExtraDelayNanos = delayNanos;
  }

  /** Makes half of the connections that open from now on unwritable after a few messages. */
  public void setSmallBuffers(boolean enabled) {
    smallBuffers = enabled;
  }

  /** Makes every message pass through {@code codec}, instead of being shared by reference. */
  public void setCodec(MessageCodec codec) {
    this.codec = codec;
  }

  @Override
  public Message transferMessage(Message message) {
    if (codec == null) {
      return message;
    }
    codec.encodeMessage(message, buffer.clear());
    return codec.decodeMessage(buffer);
  }

  @Override
  public int drawHighWatermark() {
    return smallBuffers && random.nextBoolean() ? SMALL_HIGH_WATERMARK : DEFAULT_HIGH_WATERMARK;
  }

  @Override
  public long drawDelayNanos(String senderId, String receiverId) {
    long delayNanos = random.nextLong(MIN_DELAY_NANOS, MAX_HEALTHY_DELAY_NANOS);
    return maxExtraDelayNanos > 0 && random.nextInt(8) == 0
        ? delayNanos + random.nextLong(maxExtraDelayNanos)
        : delayNanos;
  }

  @Override
  public int drawDeliveryCount(String senderId, String receiverId, Message message) {
    boolean delivered = true;
    for (Interceptor interceptor : interceptors) {
      delivered &= interceptor.interceptMessage(senderId, receiverId, message);
    }
    if (!delivered || random.nextDouble() < lossShare) {
      return 0;
    }
    // A refusal is final only because TCP delivers each commit attempt at most once.
    boolean duplicated =
        random.nextDouble() < duplicateShare && !(message instanceof OriginMessage.CommitRequest);
    return duplicated ? 2 : 1;
  }
}
