package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.JdbcUrl;

/**
 * One PostgreSQL server.
 *
 * @param nodeId the id of the origin in front of it
 * @param promotable whether the deployment may ever make it the primary
 */
public record Instance(String nodeId, JdbcUrl url, boolean promotable) {}
