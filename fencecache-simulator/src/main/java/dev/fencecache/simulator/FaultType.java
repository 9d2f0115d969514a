package dev.fencecache.simulator;

/** The faults of a simulation. Each seed enables a random subset. */
enum FaultType {
  /** Processes are killed and later restarted with empty memory. */
  CRASH,
  /** Processes stop between two events while their clocks and connections continue. */
  PAUSE,
  /** The receiver of a database answer, a lease, a receipt or a probe pauses before handling it. */
  PAUSE_BEFORE_REPLY,
  /** A client dies after its commit and before its deletes. */
  WRITER_CRASH,
  /** Traffic between two sets of processes is held, in one direction or both. */
  PARTITION,
  MESSAGE_LOSS,
  MESSAGE_DUPLICATION,
  MESSAGE_DELAY,
  /** Every cache node replies late while two clients read so fast that they batch and forward. */
  CONGESTION,
  /** Writers' deletes are lost. */
  DELETE_LOSS,
  /** A defective client sends outdated and altered fills. */
  FAULTY_FILLS,
  /** Wall clocks jump forward or backward. */
  CLOCK_STEP,
  /** Clocks run fast or slow: a client's at most 1% slow, a node's by a factor of two. */
  CLOCK_DRIFT,
  /** Like {@link #PAUSE}, but the monotonic clock stops too. */
  SUSPEND,
  REPLICA_LAG,
  /** The invalidation pipeline slows down or stops. */
  THROTTLE,
  /** The pipeline stops and the replicas lag, and meanwhile cache nodes restart. */
  RESTART_DURING_BACKLOG,
  /** The database discards its outbox and tombstones. */
  TRUNCATION,
  /** A write that invalidates every key. */
  BULK_WRITE,
  /** Another member becomes the primary. */
  FAILOVER,
  /** Another member becomes the primary, and the old one is not told. */
  DEPOSED_PRIMARY,
  /** A restore or a promotion loses commits. */
  HISTORY_CHANGE,
  /** A cache node, a relay or a replica joins or leaves. */
  MEMBERSHIP_CHANGE,
  /** A zone's nodes and clients go silent, and later restart with empty memory. */
  ZONE_LOSS,
  /** A zone is cut off from the others while its processes keep running. */
  ZONE_PARTITION,
  /** The members get zones, other zones or none. */
  ZONE_CHANGE
}
