package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.JdbcUrl;

/**
 * One PostgreSQL server, or a writer endpoint.
 *
 * @param nodeId the id of the origin in front of it
 */
public record Instance(String nodeId, JdbcUrl url, Kind kind) {
  /** What the operator has stated about an instance. */
  public enum Kind {
    /** The deployment may make it the primary. */
    PROMOTABLE,
    /** A standby that is never made the primary. */
    UNPROMOTABLE,
    /** An address that its platform moves to each new primary. All other instances are readers. */
    WRITER_ENDPOINT,
    /** Serves only reads, even while the writer endpoint leads to its server. */
    READ_ONLY,
    /** A {@link #READ_ONLY} standby that is never made the primary. */
    UNPROMOTABLE_READ_ONLY;

    /** Returns whether the instance serves reads beside a writer endpoint. */
    public boolean isReader() {
      return this == READ_ONLY || this == UNPROMOTABLE_READ_ONLY;
    }

    public static Kind ofStandby(boolean isPromotable, boolean hasWriterEndpoint) {
      if (hasWriterEndpoint) {
        return isPromotable ? READ_ONLY : UNPROMOTABLE_READ_ONLY;
      }
      return isPromotable ? PROMOTABLE : UNPROMOTABLE;
    }
  }

  /** Creates an instance of a deployment without a writer endpoint. */
  public Instance(String nodeId, JdbcUrl url, boolean promotable) {
    this(nodeId, url, promotable ? Kind.PROMOTABLE : Kind.UNPROMOTABLE);
  }

  /** Returns whether the deployment may make this instance's server the primary. */
  public boolean isPromotable() {
    return kind != Kind.UNPROMOTABLE && kind != Kind.UNPROMOTABLE_READ_ONLY;
  }

  /** Returns whether an origin may serve the primary at this URL. */
  public boolean canServeAsPrimary() {
    return kind == Kind.PROMOTABLE || kind == Kind.WRITER_ENDPOINT;
  }
}
