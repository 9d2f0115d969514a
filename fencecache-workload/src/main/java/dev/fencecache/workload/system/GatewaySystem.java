package dev.fencecache.workload.system;

import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.TrafficStream;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.worker.BlockingSocket;
import dev.fencecache.workload.worker.GatewayCalls;
import dev.fencecache.workload.worker.HttpCalls;
import dev.fencecache.workload.worker.RespCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;

/** fencecache behind a gateway on each host. The runner starts the gateways before the clients. */
public final class GatewaySystem implements SystemUnderTest {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(3);
  private static final int MIN_IDENTIFIABLE_VALUE_BYTES = 8;

  private final FenceCacheSystem cluster = new FenceCacheSystem();
  private final ClientInterface clientInterface;

  public GatewaySystem(ClientInterface clientInterface) {
    this.clientInterface = clientInterface;
  }

  /** Returns the file that names a gateway's socket directory, whose own path must be short. */
  public static Path locateAddressFile(Deployment deployment, int hostIndex) {
    return deployment.configFile().resolveSibling("host-" + (hostIndex + 1) + ".socket-dir");
  }

  @Override
  public void checkSupport(Workload workload) {
    if (clientInterface == ClientInterface.RESP && workload.hasFault(Fault.Kind.PROMOTE)) {
      throw new InvalidWorkloadException(
          "a fault of type promote needs --interface java or http: the reply to GET does not name its history");
    }
    boolean hasShortValues =
        Stream.concat(
                Stream.of(workload.keyspace().valueSize()),
                workload.listStreams().stream()
                    .map(TrafficStream::writes)
                    .filter(Objects::nonNull)
                    .map(TrafficStream.WriteOptions::valueSize))
            .anyMatch(sizes -> sizes != null && sizes.findValue(0) < MIN_IDENTIFIABLE_VALUE_BYTES);
    if (clientInterface == ClientInterface.RESP
        && !workload.keyspace().catalog()
        && hasShortValues) {
      throw new InvalidWorkloadException(
          "value_size_bytes below %d needs --interface java or http: the reply to GET does not name its version"
              .formatted(MIN_IDENTIFIABLE_VALUE_BYTES));
    }
  }

  @Override
  public Topology createTopology(Workload workload) {
    return cluster.createTopology(workload);
  }

  @Override
  public MemoryBudget divideMemory(Workload workload, long totalBytes) {
    return cluster.divideMemory(workload, totalBytes);
  }

  @Override
  public SystemClient connectClient(ClientEnvironment environment) {
    GatewayCalls calls =
        clientInterface == ClientInterface.RESP ? new RespCalls() : new HttpCalls();
    Path socketDirectory = readSocketDirectory(environment);
    if (!Polling.waitUntil(CONNECT_TIMEOUT, () -> isListening(calls, socketDirectory))) {
      throw new IllegalStateException("no gateway listens in socket_dir=" + socketDirectory);
    }
    return new GatewaySystemClient(calls, socketDirectory, environment);
  }

  private static Path readSocketDirectory(ClientEnvironment environment) {
    int hostIndex = environment.workload().topology().findHost(environment.clientIndex());
    try {
      return Path.of(Files.readString(locateAddressFile(environment.deployment(), hostIndex)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isListening(GatewayCalls calls, Path socketDirectory) {
    try (BlockingSocket _ = calls.openConnection(socketDirectory)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
