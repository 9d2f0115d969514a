package dev.fencecache.workload.plan;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.workload.database.DatabaseKind;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.format.WorkloadParser;
import dev.fencecache.workload.system.SystemKind;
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
    system.createSystem().checkSupport(workload);
    return workload;
  }
}
