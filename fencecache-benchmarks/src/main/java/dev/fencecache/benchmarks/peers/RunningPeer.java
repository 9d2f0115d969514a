package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.launcher.process.CpuScheduling;
import dev.fencecache.launcher.process.PortReservation;
import dev.fencecache.workload.peer.PeerProgram;
import dev.fencecache.workload.peer.PeerServer;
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
  private final PeerServer server;
  private final TextProtocol protocol;
  private final Endpoint endpoint;

  RunningPeer(PeerProgram program, long memoryBytes, boolean hugePages, PeerSettings settings) {
    boolean valkey = program == PeerProgram.VALKEY;
    String name = valkey ? "Valkey" : "memcached";
    int port = ports.getPorts().getFirst();
    var command = new ArrayList<>(program.createCommand(port, memoryBytes, 1));
    if (hugePages) {
      command.addAll(0, HUGE_PAGE_ENVIRONMENT);
      command.addAll(valkey ? List.of("--disable-thp", "no") : List.of("--enable-largepages"));
    }
    server = new PeerServer(name, command, port, settings.outputDirectory().resolve(name + ".log"));
    CpuScheduling.pinProcess(server.getHandle(), settings.layout().getServerCpus(1));
    protocol = valkey ? TextProtocol.RESP : TextProtocol.MEMCACHED;
    endpoint = new Endpoint(name, server.getHandle(), port, protocol);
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
  }
}
