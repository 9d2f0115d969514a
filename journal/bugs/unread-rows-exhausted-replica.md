# Peers that read no large rows exhausted a replica's heap

- **Found by:** `scripts/check-limits native_unread_rows`.
- **How it showed:** 200 peers each requested 16 MiB at a time and read nothing. A replica with a heap of 256 MiB exited with `OutOfMemoryError`.
- **Cause:** an origin holds a large reply on the heap while its connection is not writable. Only each connection's share was limited, and the transport's limit for all connections does not see those replies.
- **Fix:** all held replies together are limited to a sixteenth of the heap, or 48 MiB if that is more. Beyond that, a large read of an unwritable connection gets `OVERLOADED`. A reply for a closed connection is no longer held.
- **Test:** `ReplyBacklogTest`, and that scenario.
- **Cost:** while stalled peers fill the limit, another connection gets a large reply only when it has taken the previous one. Small replies are unaffected.
