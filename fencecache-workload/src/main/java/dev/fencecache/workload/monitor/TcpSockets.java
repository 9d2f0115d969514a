package dev.fencecache.workload.monitor;

import dev.fencecache.postgres.local.Programs;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The kernel's byte counters of this machine's TCP connections, from {@code ss}. */
public final class TcpSockets {
  private static final String PROGRAM = "ss";

  // Anchored and possessive, because backtracking in the padding costs a millisecond per socket.
  private static final Pattern SOCKET =
      Pattern.compile("\\d++ ++\\d++ ++(\\S++) ++(\\S+):(\\d++) ++users:.*?pid=(\\d++)");

  /**
   * One end of a connection.
   *
   * @param byteCount the payload in both directions, TLS records included
   */
  record Socket(long pid, String localAddress, InetSocketAddress peerAddress, long byteCount) {}

  private TcpSockets() {}

  public static boolean isSupported() {
    return Programs.findProgram(PROGRAM).isPresent();
  }

  /** Returns the established sockets of the processes that this user may inspect. */
  static List<Socket> listSockets() {
    var command =
        new ProcessBuilder(
                Programs.findProgram(PROGRAM).orElseThrow().toString(),
                "--tcp",
                "--info",
                "--numeric",
                "--processes",
                "--oneline",
                "--no-header",
                "state",
                "established")
            .redirectErrorStream(true);
    return Programs.runCommand(command).lines().flatMap(line -> parseLine(line).stream()).toList();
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
            Long.parseLong(socket.group(4)),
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
