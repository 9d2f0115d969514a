package dev.fencecache.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.launcher.config.HostGatewayConfig;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** The entry point of a {@link HostGateway}'s process. */
public final class HostGatewayMain {
  private HostGatewayMain() {}

  /** Returns the arguments of {@link #main}, which hold no secret. */
  public static List<String> createArguments(HostGatewayConfig config) {
    return List.of(new String(Json.formatCompact(config), UTF_8));
  }

  /** Runs the gateway until SIGTERM or SIGINT, and then exits with 0. */
  public static void main(String[] arguments) {
    try {
      var gateway =
          new HostGateway(
              Json.parse(arguments[0].getBytes(UTF_8), HostGatewayConfig.class),
              "gateway-" + UUID.randomUUID());
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopProcess(gateway), "shutdown"));
      gateway.start();
    } catch (IllegalArgumentException
        | IOException
        | UncheckedIOException
        | FenceCacheException e) {
      LoggerFactory.getLogger(HostGatewayMain.class)
          .error("The gateway cannot start: {}", describeError(e));
      Runtime.getRuntime().halt(e instanceof IllegalArgumentException ? 2 : 1);
    }
    new CompletableFuture<Void>().join();
  }

  private static String describeError(Exception error) {
    Throwable cause = error instanceof UncheckedIOException ? error.getCause() : error;
    return cause instanceof AccessDeniedException denied
        ? "path=" + denied.getFile() + ": permission denied"
        : String.valueOf(error.getMessage());
  }

  private static void stopProcess(HostGateway gateway) {
    try {
      gateway.close();
    } catch (IOException e) {
      NodeMain.haltProcess(e);
    }
    Runtime.getRuntime().halt(0);
  }
}
