package dev.fencecache.transport;

import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.runtime.NodeContext;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Obtains the {@link SharedMemoryFile} of one authenticated, plaintext connection within a host.
 * The accepting side offers a file once it sends many small hits. If any step fails, the connection
 * stays on its socket. Confined to the event loop.
 */
final class SharedMemoryUpgrade {
  static final int WINDOW_HIT_COUNT = 256;

  private static final String ENABLED_PROPERTY = "fencecache.shared_memory";
  private static final long MAX_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_WINDOW_BYTES = WINDOW_HIT_COUNT * 8192L;
  private static final long OFFER_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final NodeContext context;
  private final NettyConnection connection;
  private final DirectSocket socket;
  private final ConnectionSet connections;
  private @Nullable SharedMemoryFile file;
  private @Nullable SharedMemoryLink link;
  private boolean attempted;
  private int windowHitCount;
  private long windowBytes;
  private long windowStartNanos;

  SharedMemoryUpgrade(
      NodeContext context,
      NettyConnection connection,
      DirectSocket socket,
      ConnectionSet connections) {
    this.context = context;
    this.connection = connection;
    this.socket = socket;
    this.connections = connections;
    windowStartNanos = context.getClock().readNanos();
  }

  static boolean isPossible(Channel channel) {
    return Boolean.parseBoolean(System.getProperty(ENABLED_PROPERTY, "true"))
        && !(channel.remoteAddress() instanceof InetSocketAddress remote
            && channel.localAddress() instanceof InetSocketAddress local
            && !remote.getAddress().isLoopbackAddress()
            && !remote.getAddress().equals(local.getAddress()));
  }

  void recordHit(int valueBytes) {
    windowBytes += valueBytes;
    if (attempted || ++windowHitCount < WINDOW_HIT_COUNT) {
      return;
    }
    long nowNanos = context.getClock().readNanos();
    if (windowBytes <= MAX_WINDOW_BYTES && nowNanos - windowStartNanos <= MAX_WINDOW_NANOS) {
      openFile(new UUID(context.getRandom().nextLong(), context.getRandom().nextLong()));
    }
    windowHitCount = 0;
    windowBytes = 0;
    windowStartNanos = nowNanos;
  }

  /** Creates the file on the accepting side, and claims it on the other. */
  void openFile(UUID id) {
    if (attempted || !getPoller().tryReserveLink()) {
      return;
    }
    attempted = true;
    connections.runBlockingTask(
        () -> {
          try {
            SharedMemoryFile opened =
                connection.isAccepted() ? SharedMemoryFile.create(id) : SharedMemoryFile.claim(id);
            context.execute(() -> useFile(opened));
          } catch (IOException e) {
            LoggerFactory.getLogger(NettyRuntime.class)
                .debug("No shared memory with peer={}: {}", connection.getPeerId(), e.toString());
            context.execute(getPoller()::releaseLink);
          }
        });
  }

  /** Handles a wake-up frame. Returns false if the connection has no shared memory. */
  boolean tryStartReading() {
    if (link != null && !link.isReading()) {
      connection.getInput().switchToSharedMemory(link);
      link.startReading();
      context.getMetrics().getCounter("shared_memory_connections_total").increment();
    }
    return link != null;
  }

  void startWritingIfDue() {
    if (link != null) {
      link.startWritingIfDue();
    }
  }

  void releaseFile() {
    SharedMemoryFile released = file;
    SharedMemoryLink detached = link;
    file = null;
    link = null;
    if (detached != null) {
      if (detached.isReading()) {
        connection.close();
      }
      detached.getStream().detachMemory();
    }
    if (released != null) {
      connections.runBlockingTask(released::release);
      getPoller().releaseLink();
    }
  }

  private void useFile(SharedMemoryFile opened) {
    file = opened;
    if (connection.isClosed()) {
      releaseFile();
      return;
    }
    link = new SharedMemoryLink(connection, socket, connections, opened);
    if (connection.isAccepted()) {
      connection.send(new HandshakeMessage.SharedMemoryOffer(opened.id()));
      context.schedule(
          OFFER_TIMEOUT_NANOS, () -> connections.runBlockingTask(() -> withdrawOffer(opened)));
    }
  }

  private void withdrawOffer(SharedMemoryFile offered) {
    if (offered.withdraw()) {
      context.execute(this::releaseFile);
    }
  }

  private SharedMemoryPoller getPoller() {
    return connections.getEventLoop().getSharedMemoryPoller();
  }
}
