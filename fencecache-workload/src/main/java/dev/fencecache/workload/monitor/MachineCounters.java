package dev.fencecache.workload.monitor;

import dev.fencecache.launcher.config.MemberConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The counters of a whole Linux machine. There are none on other systems. */
public final class MachineCounters {
  /** Groups of a phase's counters. A machine that runs any client is a load machine. */
  public static final String LOAD_GROUP = "load_machine";

  public static final String SERVER_GROUP = "server_machine";

  public static final String CPU_TICKS = "cpu_ticks_total";
  public static final String BUSY_TICKS = "busy_ticks_total";
  public static final String STEAL_TICKS = "steal_ticks_total";
  public static final String PACKETS = "network_packets_total";
  public static final String BYTES = "network_bytes_total";

  private static final Path CPU_FILE = Path.of("/proc/stat");

  private final String group;
  private final @Nullable Path networkDirectory;

  /** Counts the traffic of the interface that leads to {@code members}, unless that is loopback. */
  public MachineCounters(String group, List<MemberConfig> members) {
    this.group = group;
    this.networkDirectory =
        members.stream()
            .map(MachineCounters::findInterfaceName)
            .flatMap(Optional::stream)
            .findFirst()
            .map(name -> Path.of("/sys/class/net", name, "statistics"))
            .filter(Files::isDirectory)
            .orElse(null);
  }

  String getGroup() {
    return group;
  }

  Map<String, Long> readCounters() {
    var counters = new HashMap<String, Long>();
    try {
      if (Files.exists(CPU_FILE)) {
        counters.putAll(parseCpuLine(Files.readAllLines(CPU_FILE).getFirst()));
      }
      if (networkDirectory != null) {
        counters.put(PACKETS, sumDirections(networkDirectory, "packets"));
        counters.put(BYTES, sumDirections(networkDirectory, "bytes"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return counters;
  }

  /**
   * Parses {@code cpu user nice system idle iowait irq softirq steal}. User time includes the guest
   * times that follow.
   */
  static Map<String, Long> parseCpuLine(String line) {
    long[] ticks =
        Stream.of(line.split(" +", -1)).skip(1).limit(8).mapToLong(Long::parseLong).toArray();
    long totalTicks = Arrays.stream(ticks).sum();
    return Map.of(
        CPU_TICKS,
        totalTicks,
        BUSY_TICKS,
        totalTicks - ticks[3] - ticks[4] - ticks[7],
        STEAL_TICKS,
        ticks[7]);
  }

  private static long sumDirections(Path directory, String unit) throws IOException {
    return Long.parseLong(Files.readString(directory.resolve("rx_" + unit)).strip())
        + Long.parseLong(Files.readString(directory.resolve("tx_" + unit)).strip());
  }

  private static Optional<String> findInterfaceName(MemberConfig member) {
    // Connecting a datagram socket selects the route and sends nothing.
    try (var socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(member.host(), member.port()));
      return Optional.ofNullable(NetworkInterface.getByInetAddress(socket.getLocalAddress()))
          .filter(_ -> !socket.getLocalAddress().isLoopbackAddress())
          .map(NetworkInterface::getName);
    } catch (IOException e) {
      throw new UncheckedIOException("there is no route to host=" + member.host(), e);
    }
  }
}
