package dev.fencecache.workload.monitor;

import static java.util.stream.Collectors.toSet;

import dev.fencecache.postgres.local.Programs;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The kernel's byte counters of this machine's TCP connections, from {@code ss}. Not thread-safe.
 */
public final class TcpSockets {
  private static final String PROGRAM = "ss";
  private static final long UNKNOWN_PID = 0;

  // Anchored and possessive, because backtracking in the padding costs a millisecond per socket.
  private static final Pattern SOCKET =
      Pattern.compile("\\d++ ++\\d++ ++(\\S++) ++(\\S+):(\\d++)(?= )(?: ++users:.*?pid=(\\d++))?");

  /**
   * One end of a connection.
   *
   * @param pid {@link #UNKNOWN_PID} if this user may not inspect the process
   * @param byteCount the payload in both directions, TLS records included
   */
  record Socket(long pid, String localAddress, InetSocketAddress peerAddress, long byteCount) {
    private Socket withPid(long newPid) {
      return new Socket(newPid, localAddress, peerAddress, byteCount);
    }
  }

  private record Addresses(String localAddress, InetSocketAddress peerAddress) {
    Addresses(Socket socket) {
      this(socket.localAddress(), socket.peerAddress());
    }
  }

  private final Map<Addresses, Long> pidsByAddresses = new HashMap<>();

  TcpSockets() {}

  public static boolean isSupported() {
    return Programs.findProgram(PROGRAM).isPresent();
  }

  /**
   * Returns the established sockets. Finding their processes reads every file descriptor of the
   * machine, so it is repeated only when there is a new socket.
   */
  List<Socket> listSockets() {
    List<Socket> sockets = querySockets(List.of());
    if (!sockets.stream().map(Addresses::new).allMatch(pidsByAddresses::containsKey)) {
      sockets = querySockets(List.of("--processes"));
      pidsByAddresses.clear();
      sockets.forEach(socket -> pidsByAddresses.put(new Addresses(socket), socket.pid()));
      return sockets;
    }
    // A later socket with the addresses of a closed one can belong to another process.
    pidsByAddresses.keySet().retainAll(sockets.stream().map(Addresses::new).collect(toSet()));
    return sockets.stream()
        .map(
            socket ->
                socket.withPid(Objects.requireNonNull(pidsByAddresses.get(new Addresses(socket)))))
        .toList();
  }

  private static List<Socket> querySockets(List<String> extraOptions) {
    var command = new ArrayList<>(List.of(Programs.findProgram(PROGRAM).orElseThrow().toString()));
    command.addAll(extraOptions);
    command.addAll(
        List.of(
            "--tcp", "--info", "--numeric", "--oneline", "--no-header", "state", "established"));
    return Programs.runCommand(new ProcessBuilder(command).redirectErrorStream(true))
        .lines()
        .flatMap(line -> parseLine(line).stream())
        .toList();
  }

  private static Optional<Socket> parseLine(String line) {
    Matcher socket = SOCKET.matcher(line);
    if (!socket.lookingAt()) {
      return Optional.empty();
    }
    // An address can name its interface after a percent sign.
    InetAddress peer = InetAddress.ofLiteral(socket.group(2).replaceFirst("%.*", ""));
    return Optional.of(
        new Socket(
            socket.group(4) == null ? UNKNOWN_PID : Long.parseLong(socket.group(4)),
            socket.group(1),
            new InetSocketAddress(peer, Integer.parseInt(socket.group(3))),
            parseCounter(line, " bytes_acked:") + parseCounter(line, " bytes_received:")));
  }

  /** Returns 0 if {@code line} lacks {@code label}. */
  private static long parseCounter(String line, String label) {
    int labelIndex = line.indexOf(label);
    if (labelIndex < 0) {
      return 0;
    }
    int startIndex = labelIndex + label.length();
    int endIndex = line.indexOf(' ', startIndex);
    return Long.parseLong(line, startIndex, endIndex < 0 ? line.length() : endIndex, 10);
  }
}
