package dev.fencecache.postgres.failover;

import java.util.Set;

/**
 * The replicas of a member list that was published after the configuration file.
 *
 * @param version that of the member list
 * @param nodeIds includes the drained replicas
 */
public record ReplicaList(long version, Set<String> nodeIds) {}
