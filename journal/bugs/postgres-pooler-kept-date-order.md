# Behind PgBouncer, a commit used another client's date order

- **Found by:** an independent test of the PostgreSQL fixes.
- **Symptom:** after another client's `SET DateStyle = 'ISO, DMY'`, a commit stored `01/02/2026` as 1 February.
- **Cause:** the pooler applies the driver's `DateStyle=ISO`, which leaves the session's order unchanged.
- **Fix:** each commit starts from the session's default.
- **Test:** `CommitValueIT.ignoresDateOrderThatPooledSessionHasKept`.
- **Cost:** one `SET LOCAL` per group, not measured.
