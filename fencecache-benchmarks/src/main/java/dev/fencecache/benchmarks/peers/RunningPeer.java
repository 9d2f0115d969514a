package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.CpuAffinity;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.transport.PortReservation;
import dev.fencecache.workload.peer.PeerProgram;
import dev.fencecache.workload.peer.PeerServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A single-threaded Valkey or memcached process on the server CPU. */
final class RunningPeer implements AutoCloseable {
  private static final List<String> HUGE_PAGE_ENVIRONMENT =
      List.of(
          "env",
          "GLIBC_TUNABLES=glibc.malloc.hugetlb=1",
          "MALLOC_CONF=thp:always",
          "JE_MALLOC_CONF=thp:always");

  private final PortReservation ports = PortReservation.reserve(1);
  private final Path socketDirectory = FileOperations.createTemporaryDirectory();
  private final PeerServer server;
  private final TextProtocol protocol;
  private final Endpoint endpoint;

  RunningPeer(PeerProgram program, long memoryBytes, boolean hugePages, PeerSettings settings) {
    this(program, Transport.TCP, memoryBytes, hugePages, settings);
  }

  /** With a Unix socket, Valkey also listens on TCP, and memcached does not. */
  RunningPeer(
      PeerProgram program,
      Transport transport,
      long memoryBytes,
      boolean hugePages,
      PeerSettings settings) {
    boolean valkey = program == PeerProgram.VALKEY;
    String name = valkey ? "Valkey" : "memcached";
    int port = ports.getPorts().getFirst();
    var command = new ArrayList<>(program.createCommand(port, memoryBytes, 1));
    if (hugePages) {
      command.addAll(0, HUGE_PAGE_ENVIRONMENT);
      command.addAll(valkey ? List.of("--disable-thp", "no") : List.of("--enable-largepages"));
    }
    Path socketFile = null;
    SocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    if (transport == Transport.UNIX_SOCKET) {
      socketFile = socketDirectory.resolve("peer.socket");
      command.addAll(List.of(valkey ? "--unixsocket" : "--unix-socket", socketFile.toString()));
      address = UnixDomainSocketAddress.of(socketFile);
    }
    server =
        new PeerServer(
            name,
            new ProcessBuilder(command),
            address,
            settings.outputDirectory().resolve(name + ".log"));
    CpuAffinity.pinProcess(server.getHandle(), settings.layout().getServerCpus(1));
    protocol = valkey ? TextProtocol.RESP : TextProtocol.MEMCACHED;
    endpoint = new Endpoint(name, server.getHandle(), port, socketFile, protocol);
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  void storeRows(Dataset rows) {
    endpoint.scanRows(
        rows,
        (connection, ids) ->
            connection.sendBatch(
                ids,
                (output, id) ->
                    protocol.writeSet(output, rows.encodeKey(id), rows.createValue(id, 0))));
  }

  @Override
  public void close() {
    server.close();
    ports.close();
    FileOperations.deleteRecursively(socketDirectory);
  }
}
