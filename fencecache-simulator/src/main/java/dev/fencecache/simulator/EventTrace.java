package dev.fencecache.simulator;

import dev.fencecache.core.message.Message;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulator.cluster.UnreliableLinks;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Digests every message and fault of a run, so that two runs can be compared, and prints them. */
final class EventTrace implements UnreliableLinks.Interceptor {
  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final SimulatedNetwork network;
  private final @Nullable Consumer<String> printer;
  private long digest;

  EventTrace(SimulatedNetwork network, @Nullable Consumer<String> printer) {
    this.network = network;
    this.printer = printer;
  }

  long getDigest() {
    return digest;
  }

  void recordEvent(String description) {
    updateDigest(description.hashCode());
    printLine(description);
  }

  @Override
  public boolean interceptMessage(String senderId, String receiverId, Message message) {
    updateDigest(senderId.hashCode());
    updateDigest(receiverId.hashCode());
    updateDigest(message.getClass().getName().hashCode() + message.callId());
    if (printer != null) {
      // An array prints its identity hash, which differs between runs.
      printLine(
          senderId
              + " -> "
              + receiverId
              + " "
              + message.toString().replaceAll("\\[.@\\w+", "array"));
    }
    return true;
  }

  private void updateDigest(long value) {
    digest = (Long.rotateLeft(digest, 23) + value + network.getNowNanos()) * DIGEST_MULTIPLIER;
  }

  private void printLine(String description) {
    if (printer != null) {
      printer.accept(
          String.format(Locale.ROOT, "%10.3f ms %s", network.getNowNanos() / 1e6, description));
    }
  }
}
