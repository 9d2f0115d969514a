package dev.fencecache.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Loopback ports that no other cluster on this machine is given, even while a node is down.
 *
 * <p>Ports are reserved in blocks below the ephemeral range. A block is available only if all of
 * its ports are free. A reservation listens on the first port of each of its blocks until it is
 * closed or its process exits; after that, any running node keeps its block unavailable.
 */
public final class PortReservation implements AutoCloseable {
  private static final int FIRST_PORT = 10_240;
  // Linux starts at 32,768 by default, and servers often lower that.
  private static final int FIRST_EPHEMERAL_PORT = 16_384;
  private static final int BLOCK_SIZE = 64;

  private final List<ServerSocket> blockLocks = new ArrayList<>();
  private final int portCount;

  private PortReservation(int portCount) {
    this.portCount = portCount;
  }

  public static PortReservation reserve(int portCount) {
    List<Integer> blockStarts =
        IntStream.iterate(
                FIRST_PORT, port -> port < FIRST_EPHEMERAL_PORT, port -> port + BLOCK_SIZE)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    // A random order makes it unlikely that a stopped cluster finds its ports taken.
    Collections.shuffle(blockStarts);
    var reservation = new PortReservation(portCount);
    for (int blockStart : blockStarts) {
      lockBlock(blockStart).ifPresent(reservation.blockLocks::add);
      if (reservation.blockLocks.size() * (BLOCK_SIZE - 1) >= portCount) {
        return reservation;
      }
    }
    reservation.close();
    throw new IllegalStateException(
        "port_count=%d exceeds the free ports between %d and %d"
            .formatted(portCount, FIRST_PORT, FIRST_EPHEMERAL_PORT));
  }

  /** Returns the ports, alternating between blocks so that each block is shared by many nodes. */
  public List<Integer> getPorts() {
    int blockCount = blockLocks.size();
    return IntStream.range(0, portCount)
        .mapToObj(
            index -> blockLocks.get(index % blockCount).getLocalPort() + 1 + index / blockCount)
        .toList();
  }

  @Override
  public void close() {
    blockLocks.forEach(PortReservation::closeSocket);
  }

  private static Optional<ServerSocket> lockBlock(int blockStart) {
    Optional<ServerSocket> lock = bindPort(blockStart);
    if (lock.isPresent()
        && !IntStream.range(blockStart + 1, blockStart + BLOCK_SIZE)
            .allMatch(PortReservation::isFree)) {
      closeSocket(lock.get());
      return Optional.empty();
    }
    return lock;
  }

  /** Returns whether nothing listens on the loopback port. */
  public static boolean isFree(int port) {
    Optional<ServerSocket> socket = bindPort(port);
    socket.ifPresent(PortReservation::closeSocket);
    return socket.isPresent();
  }

  private static Optional<ServerSocket> bindPort(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (BindException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void closeSocket(ServerSocket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
