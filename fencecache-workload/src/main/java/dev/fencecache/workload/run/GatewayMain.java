package dev.fencecache.workload.run;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.HostGatewayConfig;
import dev.fencecache.launcher.node.HostGateway;
import dev.fencecache.transport.NettyRuntime;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * The entry point of a host's gateway in a run: {@code fencecache gateway} with the faults and
 * samples of {@link GeneratorProtocol}. It exits when its standard input closes.
 */
public final class GatewayMain {
  private GatewayMain() {}

  /**
   * Takes the {@link HostGatewayConfig} as JSON, and the id by which the nodes know the process.
   */
  public static void main(String[] arguments) throws IOException {
    var gateway =
        new HostGateway(
            GeneratorProtocol.parseJson(arguments[0], HostGatewayConfig.class), arguments[1]);
    NettyRuntime runtime = gateway.getRuntime();
    var faultsReceived = new CompletableFuture<Boolean>();
    Thread.ofPlatform()
        .name("runner-input")
        .start(
            () -> {
              GeneratorProtocol.readLines(
                  System.in,
                  (keyword, argument) -> {
                    if (keyword.equals(GeneratorProtocol.FAULTS)) {
                      runtime.setFaults(
                          GeneratorProtocol.parseJson(argument, InjectedFaults.class));
                      faultsReceived.complete(true);
                    } else {
                      GeneratorProtocol.writeSample(runtime);
                    }
                  });
              System.exit(0);
            });
    faultsReceived.join();
    try {
      gateway.start();
    } catch (IOException | RuntimeException e) {
      e.printStackTrace(System.err);
      System.exit(1);
    }
  }
}
