package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.NodeContext;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows an origin's problems as gauges, and logs each when it begins, changes and ends. Confined to
 * the event loop.
 */
public final class ProblemReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProblemReporter.class);

  private volatile Map<Problem, String> details = Map.of();

  private Map<Problem, String> databaseDetails = Map.of();
  private @Nullable String outdatedReplicas;

  public ProblemReporter(NodeContext context) {
    for (Problem problem : Problem.values()) {
      context
          .getMetrics()
          .registerGauge(
              Problem.METRIC_NAME,
              () -> details.containsKey(problem) ? 1 : 0,
              "cause",
              problem.getLabel());
    }
  }

  /** Replaces the problems of the served instance. Each detail names the servers concerned. */
  public void setProblems(Map<Problem, String> newDetails) {
    databaseDetails = newDetails;
    if (outdatedReplicas == null) {
      reportProblems(newDetails);
    } else {
      var allDetails = new HashMap<>(newDetails);
      allDetails.put(Problem.OUTDATED_FILE, outdatedReplicas);
      reportProblems(allDetails);
    }
  }

  /** Sets the detail of {@link Problem#OUTDATED_FILE}, which an idle origin has too. */
  void setOutdatedReplicas(@Nullable String detail) {
    outdatedReplicas = detail;
    setProblems(databaseDetails);
  }

  private void reportProblems(Map<Problem, String> newDetails) {
    if (newDetails.equals(details)) {
      return;
    }
    newDetails.forEach(
        (problem, detail) -> {
          if (!detail.equals(details.get(problem))) {
            LOGGER.warn("cause={}: {} ({})", problem.getLabel(), problem.getDescription(), detail);
          }
        });
    details.keySet().stream()
        .filter(problem -> !newDetails.containsKey(problem))
        .forEach(problem -> LOGGER.info("cause={} has ended", problem.getLabel()));
    details = Map.copyOf(newDetails);
  }
}
