# A write could get an earlier position than a migration before it

- **Found by:** an independent review of the PostgreSQL adapter.
- **How it showed:** in a test that paused a round, a write had one position and the invalidation of an earlier `ATTACH PARTITION` the next. A reference from that write to an attached row could be `null` in between.
- **Cause:** a round compared the fingerprints and then took its snapshot.
- **Fix:** it takes the snapshot first, and after a change repeats both. Continuous migrations must not starve the log, so the fifth check is the last. At first a snapshot followed it, which left the window open. It now invalidates what it finds and leaves the rise of versions to the next round, so it needs no snapshot. Those prefixes are not served in between.
- **Test:** `ConcurrentMigrationIT.invalidatesTableNoLaterThanWriteThatFollowsItsMigration`.
- **Cost:** a second comparison in a round that finds a change.
