# The workload checker could take its loss bound from after a promotion

- **Found by:** a review of [the stricter checkers](checkers-excuse-acknowledged-commits.md). No run has shown it.
- **Symptom:** If the standby had replayed no commit since its start, plain SQL writes that the promotion lost could count as lost by the cache.
- **Cause:** The bound was the last checkpoint, read after the promotion, which itself starts a checkpoint.
- **Fix:** The runner reads the checkpoint's time before it promotes the standby.
- **Test:** `PostgresNodeIT`.
- **Cost:** One query.
