package dev.fencecache.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.JavaCommand;
import dev.fencecache.server.admin.Json;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of a node process. It bypasses the command line parser to start faster. */
public final class NodeMain {
  /** The environment variable that holds, as JSON, the faults in force from the start. */
  public static final String FAULTS_VARIABLE = "FENCECACHE_INJECTED_FAULTS";

  private NodeMain() {}

  /** Returns the arguments of {@link #main}. */
  public static List<String> createArguments(Path configFile, String nodeId, Path dataDirectory) {
    return List.of(configFile.toString(), nodeId, dataDirectory.toString());
  }

  /** Returns the command of a node process, whose arguments are {@link #createArguments}'s. */
  public static ProcessBuilder createCommand(List<String> jvmOptions, List<String> arguments) {
    // A node issues no certificates, and would spend 35 ms on opening Bouncy Castle's signed jars.
    return JavaCommand.create(
        jvmOptions,
        NodeMain.class,
        arguments,
        fileName -> !fileName.matches("bc(prov|pkix|util)-.*"));
  }

  /** Runs the node until SIGTERM or SIGINT, and then exits with 0. */
  public static void main(String[] arguments) {
    runNodes(
        () -> {
          Deployment deployment =
              ParallelStartup.loadDeployment(Path.of(arguments[0]), arguments[1]);
          return List.of(
              new Node(
                  deployment,
                  arguments[1],
                  Path.of(arguments[2]),
                  readInitialFaults(deployment.config()),
                  RoleFactory::startServer,
                  Node.createCodec()));
        });
  }

  /** Opens the nodes' remaining ports, and never returns. A signal stops the last node first. */
  static void runNodes(Supplier<List<Node>> nodeFactory) {
    // A failover can move a database's host name. The JVM's default is 30 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    try {
      List<Node> nodes = nodeFactory.get();
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    nodes.reversed().forEach(Node::close);
                    Runtime.getRuntime().halt(0);
                  },
                  "shutdown"));
      nodes.forEach(Node::startAdminServer);
      nodes.forEach(Node::openDelayedPorts);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      getLogger().error("The node cannot start: {}", e.getMessage());
      Runtime.getRuntime().halt(e instanceof IllegalArgumentException ? 2 : 1);
    } catch (RuntimeException e) {
      haltProcess(e);
    }
    new CompletableFuture<Void>().join();
  }

  private static Logger getLogger() {
    return LoggerFactory.getLogger(NodeMain.class);
  }

  private static InjectedFaults readInitialFaults(ClusterConfig config) {
    String json = System.getenv(FAULTS_VARIABLE);
    return json == null || !config.faultInjection()
        ? InjectedFaults.NONE
        : Json.parseKnownKeys(json.getBytes(UTF_8), InjectedFaults.class);
  }

  /** Ends the process at once, because continuing after {@code error} would be unsafe. */
  static void haltProcess(Throwable error) {
    getLogger().error("The node stops after a fatal error", error);
    Runtime.getRuntime().halt(1);
  }
}
