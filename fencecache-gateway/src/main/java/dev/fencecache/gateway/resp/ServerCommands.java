package dev.fencecache.gateway.resp;

import dev.fencecache.gateway.connection.ConnectionTotals;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Serves the commands with which clients and monitoring tools inspect a Redis server. */
final class ServerCommands {
  /** The Redis release whose protocol the gateway follows. Clients choose features by it. */
  static final String REDIS_VERSION = "7.2.0";

  /** The settings that redis-benchmark reads. The gateway itself stores nothing. */
  private static final Map<String, String> SETTINGS = Map.of("save", "", "appendonly", "no");

  private ServerCommands() {}

  /** Returns the request's operation, which is a refusal if the command is unknown. */
  static RespOperation translateRequest(RespRequest request, ConnectionTotals totals) {
    return switch (request.getName()) {
      case "PING" ->
          request.hasArgument()
              ? translateEcho(request)
              : RespOperation.Reply.of(writer -> writer.writeSimpleString("PONG"));
      case "ECHO" -> translateEcho(request);
      case "SELECT" ->
          request.takeKeyword().equals("0")
              ? RespOperation.OK
              : new RespOperation.Refusal("ERR DB index is out of range");
      case "INFO" -> RespOperation.Reply.of(writer -> writer.writeText(formatInfo(totals)));
      case "CONFIG" -> translateConfig(request);
      default -> new RespOperation.Refusal("ERR unknown command " + request.quoteName());
    };
  }

  private static RespOperation translateEcho(RespRequest request) {
    request.checkRemainingCount(1, 1);
    byte[] message = request.takeBytes();
    return new RespOperation.Reply(message.length, writer -> writer.writeBulkString(message));
  }

  private static RespOperation translateConfig(RespRequest request) {
    String subcommand = request.takeKeyword();
    if (!subcommand.equals("GET")) {
      throw request.rejectOption(subcommand);
    }
    String name = request.takeKeyword().toLowerCase(Locale.ROOT);
    String value = SETTINGS.get(name);
    List<String> entry = value == null ? List.of() : List.of(name, value);
    return RespOperation.Reply.of(
        writer -> {
          writer.writeMapHeader(entry.size() / 2);
          entry.forEach(writer::writeText);
        });
  }

  private static String formatInfo(ConnectionTotals totals) {
    Runtime runtime = Runtime.getRuntime();
    return """
        # Server
        redis_version:%s
        server_name:fencecache
        redis_mode:standalone
        process_id:%s
        uptime_in_seconds:%s

        # Clients
        connected_clients:%s
        maxclients:%s

        # Memory
        used_memory:%s

        # Persistence
        loading:0

        # Stats
        total_connections_received:%s
        total_commands_processed:%s

        # Replication
        role:master
        """
        .formatted(
            REDIS_VERSION,
            ProcessHandle.current().pid(),
            TimeUnit.MILLISECONDS.toSeconds(ManagementFactory.getRuntimeMXBean().getUptime()),
            totals.getConnectionCount(),
            totals.getLimits().maxConnectionCount(),
            runtime.totalMemory() - runtime.freeMemory(),
            totals.getAcceptedCount(),
            totals.getRequestCount())
        .replace("\n", "\r\n");
  }
}
