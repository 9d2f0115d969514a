# An uncommitted load into a listing's table stopped the calls of all tables

- **Found by:** a tester of listings, and a tester of limits.
- **Symptom:** Beside a million uncommitted rows, commits of other tables took over 3 s and hits failed, until the load ended.
- **Cause:** Each round scanned `listing_change` from the `xmax` of the last step's snapshot, and so visited every invisible row. No step advanced that snapshot, since no change was visible.
- **Fix:** `list_listing_changes` scans only the ranges of `list_ended_ranges`, which omit open transactions. A visibility filter would still visit the rows, and a step for each new open transaction would not help a listing that is behind.
- **Test:** `EndedRangesIT` counts the visited index entries.
- **Cost:** One index lookup per range. With eight listings, a round's check takes 0.09 ms of CPU as before; beside 30 open transactions it takes 0.42 to 0.54 ms instead of 0.06 to 0.08. Beside 2.1 million uncommitted changes it takes 0.4 to 0.6 ms instead of 300 to 350 (three runs each).
- **Related:** [the rollback of such a load](rollback-of-load-stopped-all-tables.md).
