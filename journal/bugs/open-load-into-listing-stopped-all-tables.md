# An uncommitted load into a listing's table stopped the calls of all tables

- **Found by:** a tester of listings, and a tester of limits.
- **Symptom:** Beside a million uncommitted rows, commits of other tables took over 3 s and hits failed, until the load ended.
- **Cause:** Each round scanned `listing_change` from the `xmax` of the last step's snapshot, and so visited every invisible row. No step advanced that snapshot, since no change was visible.
- **Fix:** `list_listing_changes` scans only the ranges of `list_ended_ranges`, which omit open transactions. A visibility filter would still visit the rows, and a step for each new open transaction would not help a listing that is behind.
- **Test:** `EndedRangesIT` counts the visited index entries.
- **Cost:** One index lookup per range, instead of two per listing.
