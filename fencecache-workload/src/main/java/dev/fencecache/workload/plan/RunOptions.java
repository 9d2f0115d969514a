package dev.fencecache.workload.plan;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.workload.database.DatabaseKind;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.format.WorkloadParser;
import dev.fencecache.workload.peer.CacheAsideSystem;
import dev.fencecache.workload.system.FenceCacheSystem;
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
    DatabaseKind database,
    Map<String, String> clusterSettings) {

  /** Returns the workload, or throws {@link InvalidWorkloadException} if it cannot be run. */
  public Workload parseWorkload() {
    Workload workload = WorkloadParser.parseWorkload(document, overrides);
    database.checkSupport(workload);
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
      case FENCECACHE -> new FenceCacheSystem();
      case NONE -> new NoSystem();
      default -> new CacheAsideSystem(system);
    };
  }

  /** Returns whether fencecache is installed in the database, and its origins run. */
  public boolean usesOrigins() {
    return system != SystemKind.NONE;
  }
}
