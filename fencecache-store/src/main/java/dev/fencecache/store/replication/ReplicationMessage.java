package dev.fencecache.store.replication;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.Message;
import dev.fencecache.store.state.AppliedEntry;
import java.util.List;

/** The requests of a replica to a primary group member, and their replies. */
public sealed interface ReplicationMessage extends Message {
  /**
   * A long poll for the committed entries that follow {@code after}.
   *
   * @param allowPrimary whether the leader may answer; normally the followers carry this load
   */
  record FetchRequest(long callId, LogPosition after, boolean allowPrimary)
      implements ReplicationMessage {}

  /**
   * Consecutive committed entries; none if the poll expired.
   *
   * @param ageMillis how long ago the source applied the last of them
   */
  record FetchReply(long callId, long ageMillis, List<AppliedEntry> entries)
      implements ReplicationMessage {}

  /** Precedes a large reply, so that the replica can tell a slow link from a failed source. */
  record ReplySize(long callId, long byteCount) implements ReplicationMessage {}

  /**
   * Asks for the next block of a snapshot. Index 0 takes a new snapshot and ignores {@code
   * transferId}.
   */
  record BlockRequest(
      long callId, long transferId, int blockIndex, boolean allowPrimary, boolean includeRequestIds)
      implements ReplicationMessage {}

  /**
   * The block that a {@link BlockRequest} named, with the id for the following requests and the
   * position that the source has reached by now.
   */
  record BlockReply(long callId, long transferId, long sourcePosition, byte[] block)
      implements ReplicationMessage {}
}
