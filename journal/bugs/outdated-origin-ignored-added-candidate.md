# An origin with an old file served the old primary after a failover

- **Found by:** an independent test of failovers on several hosts.
- **Symptom:** after `member add replica`, the backup origin had not been restarted. A partition cut off the new standby, which was promoted and confirmed. The primary's origin refused requests, so the backup took over. It confirmed stale reads and acknowledged commits that the new primary lacked.
- **Cause:** an origin watches only the instances in its file. The restarted origin had replaced the standby's unlisted record with an entry in `promotable_ids`, which the backup's first round overwrote.
- **Fix:** a round that would drop a stored candidate first reads the member list from the database. It fails if this cluster published that list after the origin's file, and the list has a candidate that the file lacks. A removed member, a restored list and an earlier cluster's list therefore stop nothing.
- **Test:** `OutdatedConfigurationIT`.
- **Cost:** each round reads the row of `history` once more. An origin that was not restarted cannot take over. An unpublished edit is [covered only in part](backup-origin-ignored-promotable-standby.md), because nothing shows which file is newer.
