package dev.fencecache.store.group;

import dev.fencecache.store.state.LogEntry;
import java.util.function.Supplier;

/**
 * The replicated log beneath a {@link GroupMember}. An implementation calls, on the event loop:
 *
 * <ul>
 *   <li>{@link GroupMember#applyEntry} with each committed entry, in the same order on all members;
 *   <li>{@link GroupMember#confirmHistory} after each entry of the current leader;
 *   <li>{@link GroupMember#setRole} when the member's role changes;
 *   <li>{@link GroupMember#restoreState} in place of the entries that a snapshot covers.
 * </ul>
 */
public interface CommitLog {
  /**
   * Proposes an entry without blocking. If it commits, it does so once, is durable, and follows
   * every entry that was committed before this call. Unless it is a start entry, it enters a log
   * only after a start entry of the same term has committed.
   *
   * @param encoder creates the entry; it hashes every write, and may be called on any thread
   * @param failureHandler runs in a later event loop task if the outcome is unknown
   */
  void appendEntry(Supplier<LogEntry> encoder, Runnable failureHandler);
}
