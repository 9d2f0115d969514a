package dev.fencecache.workload.plan;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.format.WorkloadParser;
import dev.fencecache.workload.peer.CacheAsideSystem;
import dev.fencecache.workload.system.ClientInterface;
import dev.fencecache.workload.system.FenceCacheSystem;
import dev.fencecache.workload.system.GatewaySystem;
import dev.fencecache.workload.system.NoSystem;
import dev.fencecache.workload.system.SystemKind;
import dev.fencecache.workload.system.SystemUnderTest;
import java.util.Map;

/**
 * Everything that defines a run. Reports are comparable only if these are equal.
 *
 * @param document the workload file
 * @param clusterSettings JSON values that replace fields of the cluster's configuration
 */
public record RunOptions(
    JsonNode document,
    Overrides overrides,
    SystemKind system,
    ClientInterface clientInterface,
    DatabaseKind database,
    Map<String, String> clusterSettings) {

  /** Returns the workload, or throws {@link InvalidWorkloadException} if it cannot be run. */
  public Workload parseWorkload() {
    Workload workload = WorkloadParser.parseWorkload(document, overrides);
    database.checkSupport(workload);
    checkInterface();
    createSystem().checkSupport(workload);
    if (system != SystemKind.NONE) {
      return database == DatabaseKind.BUILTIN ? workload.withoutPlainSql() : workload;
    }
    if (database != DatabaseKind.POSTGRES) {
      throw new InvalidWorkloadException("--system none requires --database postgres");
    }
    return workload.withOnlySqlWrites();
  }

  public SystemUnderTest createSystem() {
    return switch (system) {
      case FENCECACHE ->
          usesGateways() ? new GatewaySystem(clientInterface) : new FenceCacheSystem();
      case NONE -> new NoSystem();
      default ->
          new CacheAsideSystem(
              system, /* blockingWorkers= */ clientInterface == ClientInterface.RESP);
    };
  }

  /** Returns whether each client host runs a gateway. */
  public boolean usesGateways() {
    return system == SystemKind.FENCECACHE && clientInterface != ClientInterface.JAVA;
  }

  /** Returns the system's name in reports. */
  public String formatSystem() {
    return clientInterface == ClientInterface.JAVA
        ? system.toString()
        : system + "/" + clientInterface;
  }

  private void checkInterface() {
    boolean isValkey = system == SystemKind.VALKEY || system == SystemKind.VALKEY_TTL;
    if (clientInterface != ClientInterface.JAVA
        && !usesGateways()
        && !(isValkey && clientInterface == ClientInterface.RESP)) {
      throw new InvalidWorkloadException(
          "--system %s has no --interface %s; fencecache has resp and http, and valkey and valkey-ttl have resp"
              .formatted(system, clientInterface));
    }
  }

  /** Returns whether fencecache is installed in the database, and its origins run. */
  public boolean usesOrigins() {
    return system != SystemKind.NONE;
  }
}
