package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.local.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** PgBouncer in transaction mode. */
final class TestPooler implements AutoCloseable {
  /** PgBouncer's default. */
  static final int POOL_SIZE = 20;

  private final int port = PostgresFixture.findFreePort();
  private final LocalServer server;
  private final Process process;

  TestPooler(LocalServer server) throws IOException {
    this(server, POOL_SIZE);
  }

  TestPooler(LocalServer server, int poolSize) throws IOException {
    this.server = server;
    Files.writeString(
        server.getDirectory().resolve("pgbouncer.ini"),
        """
        [databases]
        postgres = host=127.0.0.1 port=%d user=postgres password=%s
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = any
        admin_users = postgres
        pool_mode = transaction
        default_pool_size = %d
        server_round_robin = 1
        ignore_startup_parameters = extra_float_digits
        """
            .formatted(
                new JdbcUrl(server.getUrl()).getPort(),
                server.getUrl().replaceAll(".*=", ""),
                port,
                poolSize));
    process =
        Programs.createCommand(server.getDirectory(), "pgbouncer", "pgbouncer.ini")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres&prepareThreshold=0";
  }

  void runCommand(String command) {
    server.runProgram("psql", "--port=" + port, "--dbname=pgbouncer", "--command=" + command);
  }

  /** Sends later transactions to another database of the server. */
  void switchDatabase(String databaseName) throws IOException {
    Path file = server.getDirectory().resolve("pgbouncer.ini");
    Files.writeString(
        file, Files.readString(file).replace("= host=", "= dbname=" + databaseName + " host="));
    runCommand("RELOAD");
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
