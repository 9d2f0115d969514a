package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.server.admin.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A server process on loopback, which is read without a client library. */
record Endpoint(
    String name,
    ProcessHandle process,
    int port,
    @Nullable Path socketFile,
    WireProtocol protocol) {
  private static final int SCAN_BATCH_SIZE = 200;

  SocketAddress getAddress(Transport transport) {
    return transport == Transport.UNIX_SOCKET
        ? UnixDomainSocketAddress.of(Objects.requireNonNull(socketFile))
        : new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  /** Returns the ids of the rows that the server holds. */
  BitSet findCachedIds(Dataset rows) {
    return scanRows(rows, BatchConnection::sendGets);
  }

  /** Sends one request per row, and returns the ids of the hits. */
  BitSet scanRows(Dataset rows, BiConsumer<BatchConnection, int[]> sender) {
    var hitIds = new BitSet();
    try (var connection =
        new BatchConnection(
            this, socketFile == null ? Transport.TCP : Transport.UNIX_SOCKET, rows)) {
      for (int firstId = 0; firstId < rows.getRowCount(); firstId += SCAN_BATCH_SIZE) {
        sender.accept(
            connection,
            IntStream.range(firstId, Math.min(rows.getRowCount(), firstId + SCAN_BATCH_SIZE))
                .toArray());
        connection.waitForReplies(hitIds::set);
      }
    }
    return hitIds;
  }

  /** Returns the share of the process's resident memory that is in transparent huge pages. */
  double readHugePageShare() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/smaps_rollup"))) {
      return lines
              .filter(line -> line.startsWith("AnonHugePages:"))
              .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
              .sum()
          / (double) NodeStatus.readResidentBytes(process.pid());
    } catch (IOException e) {
      return 0;
    }
  }
}
