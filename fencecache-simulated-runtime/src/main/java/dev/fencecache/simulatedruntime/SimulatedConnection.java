package dev.fencecache.simulatedruntime;

import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection. */
final class SimulatedConnection implements Connection {

  /** Unprocessed messages at which the send buffer overflows. */
  private static final int SEND_BUFFER_CAPACITY = 65_536;

  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final String peerId;
  private final ConnectionHandler handler;
  private final int highWatermark;
  // Outbound events that wait for the handshake or for the end of a partition.
  private final ArrayDeque<Consumer<SimulatedConnection>> heldEvents = new ArrayDeque<>();
  private @Nullable SimulatedConnection peer;
  private long lastArrivalNanos;
  private int unprocessedCount;
  private boolean handshakeHeld;
  private boolean open;
  private boolean closed;

  SimulatedConnection(
      SimulatedNetwork network,
      SimulatedProcess process,
      String peerId,
      ConnectionHandler handler) {
    this.network = network;
    this.process = process;
    this.peerId = peerId;
    this.handler = handler;
    this.highWatermark = network.getLinkBehavior().drawHighWatermark();
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    int deliveryCount =
        network.getLinkBehavior().drawDeliveryCount(process.getNodeId(), peerId, message);
    if (deliveryCount == 0) {
      return;
    }
    boolean isReset = peer != null && !peer.process.isAlive() && !isBlocked();
    if (isReset || ++unprocessedCount > SEND_BUFFER_CAPACITY) {
      close();
      return;
    }
    Message received = network.getLinkBehavior().transferMessage(message);
    transmitEvent(
        receiver -> {
          acknowledgeMessage();
          receiver.receiveMessage(received);
          for (int index = 1; index < deliveryCount; index++) {
            receiver.process.schedule(drawDelayNanos(), () -> receiver.receiveMessage(received));
          }
        });
  }

  @Override
  public boolean isWritable() {
    return !closed && unprocessedCount < highWatermark;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      transmitEvent(SimulatedConnection::close);
      process.execute(() -> handler.onClose(this));
    }
  }

  @Override
  public String getPeerId() {
    return peerId;
  }

  @Override
  public boolean hasPermission(Permission permission) {
    return true;
  }

  void startHandshake() {
    process.schedule(
        Connection.HANDSHAKE_TIMEOUT.toNanos(),
        () -> {
          if (!open) {
            close();
          }
        });
    handshakeHeld = true;
    releaseHeldEvents();
  }

  void releaseHeldEvents() {
    if (isBlocked()) {
      return;
    }
    if (handshakeHeld) {
      handshakeHeld = false;
      network.schedule(drawDelayNanos(), this::completeHandshake);
    }
    SimulatedConnection receiver = peer;
    while (receiver != null && !heldEvents.isEmpty()) {
      Consumer<SimulatedConnection> event = heldEvents.remove();
      lastArrivalNanos = Math.max(lastArrivalNanos, network.getNowNanos() + drawDelayNanos());
      network.scheduleAt(lastArrivalNanos, receiver.process, () -> event.accept(receiver));
    }
    if (closed) {
      process.removeConnection(this);
    }
  }

  private void completeHandshake() {
    SimulatedProcess target = network.findProcess(peerId);
    peer = closed || target == null ? null : target.acceptConnection(process.getNodeId());
    if (peer == null) {
      close();
      return;
    }
    peer.peer = this;
    heldEvents.addFirst(
        acceptor -> {
          acceptor.transmitEvent(SimulatedConnection::markOpen);
          acceptor.markOpen();
        });
    releaseHeldEvents();
  }

  private void markOpen() {
    if (!closed) {
      open = true;
      handler.onOpen(this);
    }
  }

  private void receiveMessage(Message message) {
    if (open && !closed) {
      var batch = new ArrayDeque<Message>(1);
      batch.add(message);
      handler.serveReads(0, this, batch);
      if (!batch.isEmpty()) {
        handler.onMessage(this, message);
      }
    }
  }

  private void acknowledgeMessage() {
    if (unprocessedCount-- == highWatermark) {
      process.execute(
          () -> {
            if (open && isWritable()) {
              handler.onWritable(this);
            }
          });
    }
  }

  private void transmitEvent(Consumer<SimulatedConnection> event) {
    heldEvents.add(event);
    releaseHeldEvents();
  }

  private boolean isBlocked() {
    return process.getFaults().blockedPeerIds().contains(peerId);
  }

  private long drawDelayNanos() {
    return network.getLinkBehavior().drawDelayNanos(process.getNodeId(), peerId)
        + process.getFaults().sendDelayMillis() * 1_000_000;
  }
}
