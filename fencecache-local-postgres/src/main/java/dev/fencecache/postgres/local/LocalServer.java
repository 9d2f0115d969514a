package dev.fencecache.postgres.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A disposable PostgreSQL server on loopback, for workload runs and tests. Closing it deletes its
 * data. Thread-safe.
 */
public final class LocalServer implements AutoCloseable {
  public static final Path DEFAULT_PARENT_DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  // A new server has no WAL segments to recycle, and commits wait while it creates one.
  private static final int SMALL_WAL_SEGMENT_MEBIBYTES = 2;
  private static final List<String> BASE_SETTINGS =
      List.of(
          "listen_addresses = '127.0.0.1'",
          "unix_socket_directories = ''",
          // Each base backup's checkpoint would remove the WAL that a concurrent one starts from.
          "wal_keep_size = 64MB",
          // A killed server would leave the default kind of segment behind in /dev/shm.
          "dynamic_shared_memory_type = mmap");

  /** Starts the server's process. */
  public interface ProcessStarter {
    Process startProcess(ProcessBuilder command) throws IOException;
  }

  private final ProcessStarter starter;
  private final int port;
  private final String password;
  private final Path directory;
  private @Nullable Process process;

  private LocalServer(ProcessStarter starter, int port, String password, Path parentDirectory)
      throws IOException {
    this.starter = starter;
    this.port = port;
    this.password = password;
    this.directory = Programs.createDirectory(parentDirectory);
  }

  /**
   * Creates an empty primary, which is not started.
   *
   * @param settings lines for {@code postgresql.conf}, which standbys inherit
   */
  public static LocalServer createPrimary(ProcessStarter starter, int port, List<String> settings)
      throws IOException {
    return createPrimary(starter, port, settings, UUID.randomUUID().toString());
  }

  /** Like the other form, with a given {@code password} for the superuser. */
  public static LocalServer createPrimary(
      ProcessStarter starter, int port, List<String> settings, String password) throws IOException {
    return createPrimary(starter, port, settings, password, SMALL_WAL_SEGMENT_MEBIBYTES);
  }

  /** Like the other forms, with a given size of the WAL segments. */
  public static LocalServer createPrimary(
      ProcessStarter starter,
      int port,
      List<String> settings,
      String password,
      int walSegmentMebibytes)
      throws IOException {
    var server = new LocalServer(starter, port, password, DEFAULT_PARENT_DIRECTORY);
    Files.writeString(server.directory.resolve("password"), server.password);
    server.runProgram(
        "initdb",
        "--username=postgres",
        "--pwfile=password",
        "--auth=scram-sha-256",
        "--encoding=UTF8",
        "--no-locale",
        "--wal-segsize=" + walSegmentMebibytes,
        "--no-sync");
    Files.write(
        server.directory.resolve("data/postgresql.conf"),
        Stream.concat(BASE_SETTINGS.stream(), settings.stream()).toList(),
        StandardOpenOption.APPEND);
    return server;
  }

  /** Creates an asynchronous standby of this running server. The standby is not started. */
  public LocalServer createStandby(int standbyPort) throws IOException {
    return createStandby(standbyPort, DEFAULT_PARENT_DIRECTORY);
  }

  /** Like the other form, with the standby's files under {@code parentDirectory}. */
  public LocalServer createStandby(int standbyPort, Path parentDirectory) throws IOException {
    // An earlier standby can have had this port.
    runSql(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 'standby_%s'"
            .formatted(standbyPort));
    return new LocalServer(starter, standbyPort, password, parentDirectory)
        .copyFrom(InetSocketAddress.createUnresolved("127.0.0.1", port), "standby_" + standbyPort);
  }

  /** Like the other form, for a {@code source} that can be on another machine. */
  public static LocalServer createStandby(
      ProcessStarter starter,
      InetSocketAddress source,
      int standbyPort,
      String password,
      String slotName)
      throws IOException {
    return new LocalServer(starter, standbyPort, password, DEFAULT_PARENT_DIRECTORY)
        .copyFrom(source, slotName);
  }

  /** Creates {@code byteCount} of WAL segments for reuse, before a primary's first start. */
  public void preallocateWal(long byteCount) throws IOException {
    Path walDirectory = directory.resolve("data/pg_wal");
    Path firstSegment = walDirectory.resolve("000000010000000000000001");
    long segmentBytes = Files.size(firstSegment);
    long segmentsPerGroup = (1L << 32) / segmentBytes;
    ByteBuffer zeros = ByteBuffer.allocateDirect((int) segmentBytes);
    for (long number = 2; number <= byteCount / segmentBytes; number++) {
      Path segment =
          walDirectory.resolve(
              "%08X%08X%08X".formatted(1, number / segmentsPerGroup, number % segmentsPerGroup));
      try (var channel =
          FileChannel.open(segment, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        for (zeros.clear(); zeros.hasRemaining(); ) {
          channel.write(zeros);
        }
      }
      Files.setOwner(segment, Files.getOwner(firstSegment));
    }
  }

  private LocalServer copyFrom(InetSocketAddress source, String slotName) {
    runProgram(
        "pg_basebackup",
        "--host=" + source.getHostString(),
        "--port=" + source.getPort(),
        "--pgdata=" + directory.resolve("data"),
        "--write-recovery-conf",
        "--create-slot",
        "--slot=" + slotName,
        "--checkpoint=fast",
        "--no-manifest",
        "--no-sync");
    return this;
  }

  /** Returns the directory that holds {@code data} and {@code server.log}. */
  public Path getDirectory() {
    return directory;
  }

  /** Returns the JDBC URL of the superuser, password included. */
  public String getUrl() {
    return "jdbc:postgresql://127.0.0.1:%s/postgres?user=postgres&password=%s"
        .formatted(port, password);
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getUrl());
  }

  /** Runs each of {@code statements} in a transaction of its own. */
  public void runSql(String... statements) {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (String sql : statements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(
          "a statement failed on port=" + port + ": " + e.getMessage(), e);
    }
  }

  /** Changes a setting that needs no restart. It tries again if a standby's replay cancels that. */
  public void changeSetting(String name, String value) {
    try {
      runSql(
          "ALTER SYSTEM SET %s = $value$%s$value$".formatted(name, value),
          "SELECT pg_reload_conf()");
    } catch (IllegalStateException e) {
      if (!(e.getCause() instanceof SQLException cause && "40001".equals(cause.getSQLState()))) {
        throw e;
      }
      changeSetting(name, value);
    }
  }

  /**
   * Runs a PostgreSQL program against this server and its data directory, and returns its output.
   */
  public String runProgram(String name, String... arguments) {
    return Programs.runCommand(createCommand(name, arguments));
  }

  /** Starts the server without waiting for it, unless it is running. */
  public synchronized void launch() {
    try {
      if (process == null) {
        var log = ProcessBuilder.Redirect.appendTo(directory.resolve("server.log").toFile());
        process = starter.startProcess(createCommand("postgres").redirectOutput(log));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the server and waits until it accepts connections. */
  public void start() throws IOException {
    launch();
    long startNanos = System.nanoTime();
    while (true) {
      try {
        openConnection().close();
        return;
      } catch (SQLException e) {
        if (listProcesses().isEmpty() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
          throw new IOException(
              "PostgreSQL did not start: " + Files.readString(directory.resolve("server.log")), e);
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  /** Returns the server's live processes, the postmaster first. */
  public synchronized List<ProcessHandle> listProcesses() {
    return process == null || !process.isAlive()
        ? List.of()
        : Stream.concat(Stream.of(process.toHandle()), process.children()).toList();
  }

  /** Stops the server cleanly. */
  public void stop() {
    stopServer("INT");
  }

  /** Ends every process at once. Unwritten WAL is lost, and the next start runs crash recovery. */
  public void crash() {
    stopServer("QUIT");
  }

  @Override
  public synchronized void close() {
    crash();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void stopServer(String signal) {
    if (process != null && process.isAlive()) {
      runProgram("pg_ctl", "kill", signal, Long.toString(process.pid()));
      Programs.waitForExit(process);
    }
    process = null;
  }

  private ProcessBuilder createCommand(String name, String... arguments) {
    ProcessBuilder command = Programs.createCommand(directory, name, arguments);
    command.environment().put("PGDATA", directory.resolve("data").toString());
    command.environment().put("PGHOST", "127.0.0.1");
    command.environment().put("PGPORT", Integer.toString(port));
    command.environment().put("PGUSER", "postgres");
    command.environment().put("PGPASSWORD", password);
    return command;
  }
}
