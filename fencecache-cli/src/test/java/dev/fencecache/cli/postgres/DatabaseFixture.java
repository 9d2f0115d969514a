package dev.fencecache.cli.postgres;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test of the command line a running PostgreSQL primary. */
public abstract class DatabaseFixture {
  @TempDir protected Path directory;
  @AutoClose protected LocalServer server;
  @AutoClose private PortReservation ports;

  @BeforeEach
  protected void startServer() throws IOException {
    ports = PortReservation.reserve(1);
    server =
        LocalServer.createPrimary(OwnedProcesses::start, ports.getPorts().getFirst(), List.of());
    server.start();
  }

  protected void installDefinitions(String views, String... tableNames) throws IOException {
    Path viewFile = Files.writeString(directory.resolve("views.json"), views);
    CommandResult.runCommand(
            Stream.concat(
                    Stream.of(
                        "postgres", "install", "--url=" + server.getUrl(), "--views=" + viewFile),
                    Stream.of(tableNames).map(name -> "--table=" + name))
                .toArray())
        .assertSuccess();
  }

  /** Starts a cluster with one cache node and one relay, and {@code option} for {@code up}. */
  protected TestCluster startCluster(String option) {
    return TestCluster.start(
        directory.resolve("cluster"),
        "--postgres-url=" + server.getUrl(),
        "--caches=1",
        "--relays=1",
        option);
  }
}
