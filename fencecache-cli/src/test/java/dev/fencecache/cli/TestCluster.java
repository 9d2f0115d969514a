package dev.fencecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.status.ClusterStatus;
import dev.fencecache.server.admin.Json;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** A cluster that {@code up} started in a temporary directory. Closing it kills its processes. */
public record TestCluster(Path directory) implements AutoCloseable {
  public static TestCluster start(Path directory, String... options) {
    var cluster = new TestCluster(directory);
    cluster
        .runCommand(Stream.concat(Stream.of("up"), Arrays.stream(options)).toArray())
        .assertSuccess();
    return cluster;
  }

  public CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Arrays.stream(arguments), Stream.of("--data-dir", directory)).toArray());
  }

  public Deployment loadDeployment() {
    return Deployment.load(new ClusterDirectory(directory).getConfigFile());
  }

  public ClusterStatus fetchStatus() {
    return Json.parseKnownKeys(
        runCommand("status", "--json").assertSuccess().getBytes(UTF_8), ClusterStatus.class);
  }

  @Override
  public void close() {
    LocalCluster.open(directory, Lifetime.OWNED).close();
  }
}
