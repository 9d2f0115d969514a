package dev.fencecache.independentcheck;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.fencecache.client.CommitResult;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.KeyResult;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Session;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.transport.TlsContexts;
import dev.fencecache.transport.TransportSettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An application process that calls the public client API for the recorder. Each loopback
 * connection has a session. Requests and replies are lines; tabs separate the results of a reply.
 */
public final class ClientDriver {
  private static final String NONE = "-";

  private final FenceCacheClient client;
  private Session session;

  private ClientDriver(FenceCacheClient client) {
    this.client = client;
    this.session = client.openSession();
  }

  /** Takes a port, a client id, the near cache's size in bytes, and the seeds. */
  public static void main(String[] arguments) throws IOException {
    try (var client =
            FenceCacheClient.builder()
                .clientId(arguments[1])
                .nearCacheBytes(Long.parseLong(arguments[2]))
                .seeds(List.of(arguments).subList(3, arguments.length))
                .transport(createTransportSettings())
                .connectTimeout(Duration.ZERO)
                .historyChangeListener(Session::acknowledgeHistoryChange)
                .build();
        var listener =
            new ServerSocket(Integer.parseInt(arguments[0]), 0, InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket socket = listener.accept();
        new Thread(() -> new ClientDriver(client).serveRequests(socket)).start();
      }
    }
  }

  /** Uses TLS and the commit credential if the property {@code secrets.directory} is set. */
  private static TransportSettings createTransportSettings() throws IOException {
    String directory = System.getProperty("secrets.directory");
    TransportSettings settings = TransportSettings.createDefault();
    return directory == null
        ? settings
        : settings
            .withTls(TlsContexts.loadForClient(Path.of(directory, "ca.pem")))
            .withCredential(Files.readString(Path.of(directory, "commit.credential")).strip());
  }

  private void serveRequests(Socket socket) {
    try (socket;
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
      socket.setTcpNoDelay(true);
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        String reply = executeRequest(List.of(line.split(" ", -1)));
        socket.getOutputStream().write((reply + "\n").getBytes(UTF_8));
      }
    } catch (IOException e) {
      System.err.println("recorder connection closed: " + e);
    }
  }

  private String executeRequest(List<String> words) {
    try {
      return switch (words.get(0)) {
        case "READ" ->
            readKeys(session, parseOptions(words.get(1)), words.subList(2, words.size()));
        case "COMMIT" -> commitWrites(session, words.get(1), words.subList(2, words.size()));
        case "PERMIT" -> session.drawPermit();
        case "EXPORT_TOKEN" -> session.exportToken();
        case "OBSERVE_COMMITS" -> {
          session.observeDatabaseCommits();
          yield "OK";
        }
        case "RESUME" -> {
          session = client.resumeSession(words.get(1));
          yield "OK";
        }
        case "USE_DEFAULT_SESSION" -> {
          session = client;
          yield "OK";
        }
        default -> throw new IllegalArgumentException("unknown request=" + words);
      };
    } catch (RuntimeException e) {
      return formatError(e);
    }
  }

  static String readKeys(Session session, ReadOptions options, List<String> keys) {
    return keys.size() == 1
        ? formatResult(session.get(keys.get(0), options))
        : session.getAll(keys, options).stream()
            .map(ClientDriver::formatKeyResult)
            .collect(joining("\t"));
  }

  /** Each write is three words: key, value and expected version. */
  static String commitWrites(Session session, String permit, List<String> words) {
    Transaction.Builder builder = Transaction.builder();
    if (!permit.equals(NONE)) {
      builder.permit(permit);
    }
    for (int index = 0; index < words.size(); index += 3) {
      addWrite(builder, words.get(index), words.get(index + 1), words.get(index + 2));
    }
    CommitResult result = session.commit(builder.build());
    return IntStream.range(0, words.size() / 3)
        .mapToObj(index -> Long.toString(result.getVersion(index)))
        .collect(joining("\t"));
  }

  private static void addWrite(
      Transaction.Builder builder, String key, String value, String expectedVersion) {
    if (value.equals(NONE) && expectedVersion.equals(NONE)) {
      builder.delete(key);
    } else if (value.equals(NONE)) {
      builder.deleteIfVersion(key, Long.parseLong(expectedVersion));
    } else if (expectedVersion.equals(NONE)) {
      builder.put(key, value.getBytes(UTF_8));
    } else {
      builder.putIfVersion(key, value.getBytes(UTF_8), Long.parseLong(expectedVersion));
    }
  }

  static ReadOptions parseOptions(String word) {
    return switch (word) {
      case NONE -> ReadOptions.defaults();
      case "PRIMARY" -> ReadOptions.primary();
      default -> ReadOptions.maxStaleness(Duration.ofMillis(Long.parseLong(word)));
    };
  }

  private static String formatKeyResult(KeyResult result) {
    FenceCacheException error = result.getError();
    return error == null ? formatResult(result.getResult()) : formatError(error);
  }

  private static String formatResult(ReadResult result) {
    byte[] value = result.getValue();
    String encodedValue = value == null ? NONE : Base64.getEncoder().encodeToString(value);
    return encodedValue + " " + result.getVersion() + " " + result.getAge().toNanos();
  }

  static String formatError(RuntimeException error) {
    return ("!" + error.getClass().getSimpleName() + " " + error.getMessage())
        .replaceAll("\\s", " ");
  }
}
