package dev.fencecache.postgres;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.failover.InstanceMonitor;
import dev.fencecache.postgres.failover.Observation;
import dev.fencecache.postgres.failover.Observations;
import dev.fencecache.postgres.failover.ProblemReporter;
import java.time.Duration;
import java.util.function.Function;

/** Connects one origin to PostgreSQL. Confined to the event loop, except for {@link #close}. */
public final class PostgresAdapter implements AutoCloseable {
  private static final Duration FIRST_REPLAY_TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final ClockReading createdAt;
  private final ConfigurationCheck configurationCheck;
  private final InstanceMonitor monitor;
  private final ManagedDatabase database;

  /**
   * Creates the adapter of this node's instance, or of the fallback origin if the node has none.
   *
   * @param originsByNodeId returns the origin of each instance
   */
  public PostgresAdapter(
      NodeContext context, PostgresSettings settings, Function<String, Member> originsByNodeId) {
    this.context = context;
    createdAt = ClockReading.of(context.getClock());
    configurationCheck = settings.configurationCheck();
    var reporter = new ProblemReporter(context);
    monitor =
        new InstanceMonitor(
            context, settings.instances(), configurationCheck::loadLaterReplicas, reporter);
    String nodeId = context.getNodeId();
    database =
        settings.instances().stream().anyMatch(instance -> instance.nodeId().equals(nodeId))
            ? new PostgresDatabase(context, settings, monitor, reporter, nodeId)
            : new FallbackDatabase(context, settings, monitor, reporter, originsByNodeId);
  }

  public void start() {
    monitor.start();
    database.start();
  }

  /** Handles a member list that the origin has adopted. */
  public void updateMembership(Membership membership) {
    configurationCheck.findLaterReplicas(membership).ifPresent(monitor::adoptReplicas);
  }

  public Database getDatabase() {
    return database;
  }

  /**
   * Returns whether the cluster can start without this node's instance. That is so while another is
   * the primary, and this one is down or has had {@link #FIRST_REPLAY_TIMEOUT} to replay a round.
   */
  public boolean isOptionalForStartup() {
    Observations observations = monitor.getObservations();
    Observation own = observations.findObservation(context.getNodeId());
    return observations.hasOtherPrimary(context.getNodeId())
        && (own instanceof Observation.Failure
            || (own instanceof Observation.Reply reply
                && reply.status().isStandby()
                && createdAt.isOlderThan(FIRST_REPLAY_TIMEOUT, context.getClock())));
  }

  @Override
  public void close() {
    database.close();
    monitor.close();
  }
}
