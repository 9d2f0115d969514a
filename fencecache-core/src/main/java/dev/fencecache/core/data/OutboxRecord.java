package dev.fencecache.core.data;

/**
 * States that {@code key} was written at {@code position}.
 *
 * @param slotSequence the 1-based index of this write among all writes to the key's slot in this
 *     history, or {@link #UNNUMBERED} if the database does not number them
 */
public record OutboxRecord(long position, Key key, long slotSequence) {
  public static final long UNNUMBERED = 0;

  /** Returns whether this record reports a write to {@code other}, by name or by prefix. */
  public boolean coversKey(Key other) {
    if (key.getSlot() != other.getSlot()) {
      return false;
    }
    byte[] prefix = PrefixKeys.findPrefix(key);
    return key.equals(other) || (prefix != null && other.startsWith(prefix));
  }
}
