# Audits delayed the invalidation stream

- **Found by:** a marketplace run on 59 machines.
- **Symptom:** From the first second of 25,000 writes a second, the stream fell behind by 0.7 s each second. After 5 s reads bypassed the caches.
- **Cause:** The origin read and encoded every record once for each of 25 audits. In a local reproduction that was half of its event loop's Java samples, and a saturated host gives that loop little time.
- **Fix:** Audits share batches of at least 128 records and their encoding (`AuditBatchCache`). See [the measurements](../saturated-primary.md).
- **Test:** `AuditBatchCacheTest`.
- **Cost:** The origin keeps the last 4 MiB of encoded batches, and their records, once an audit has read them.
