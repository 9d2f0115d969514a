package dev.fencecache.core.cluster;

/** A node's job. The order is part of the wire format. */
public enum Role {
  /** An origin whose database instance is, or can become, the primary. */
  PRIMARY_GROUP,
  /** An origin in front of an asynchronous replica. A PostgreSQL standby can be promoted. */
  REPLICA,
  RELAY,
  CACHE,
  GATEWAY
}
