package dev.fencecache.simulator;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Records the messages that a cluster sends from now on. */
final class TrafficMeter {
  /** One sent message, with its encoded size. */
  record Transmission(
      String senderId, String receiverId, long sentAtNanos, Class<?> type, int byteCount) {
    boolean isFromClient() {
      return senderId.startsWith("client-");
    }

    boolean isToClient() {
      return receiverId.startsWith("client-");
    }

    boolean isFromCacheNode() {
      return senderId.startsWith("cache-");
    }

    boolean isToCacheNode() {
      return receiverId.startsWith("cache-");
    }
  }

  private final List<Transmission> transmissions = new ArrayList<>();

  TrafficMeter(SimulatedCluster cluster) {
    var codec = new MessageCodec();
    ByteBuf buffer = Unpooled.buffer();
    cluster
        .getLinks()
        .addInterceptor(
            (senderId, receiverId, message) -> {
              codec.encodeMessage(message, buffer.clear());
              transmissions.add(
                  new Transmission(
                      senderId,
                      receiverId,
                      cluster.getNetwork().getNowNanos(),
                      message.getClass(),
                      buffer.readableBytes()));
              return true;
            });
  }

  long countMessages(Predicate<Transmission> condition) {
    return transmissions.stream().filter(condition).count();
  }

  /** A packet is what one process sends to another in one instant. */
  long countPackets(Predicate<Transmission> condition) {
    return transmissions.stream()
        .filter(condition)
        .map(sent -> List.of(sent.senderId(), sent.receiverId(), sent.sentAtNanos()))
        .distinct()
        .count();
  }

  long countBytes(Predicate<Transmission> condition) {
    return transmissions.stream().filter(condition).mapToLong(Transmission::byteCount).sum();
  }
}
