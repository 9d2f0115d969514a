# A primary that an excluded server had replaced was confirmed again

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** It returned in recovery, was promoted, and accepted writes without its successor's commits.
- **Cause:** A server whose last history is its own checked only its candidates, and the successor was none.
- **Fix:** It too is refused if another writable server excludes it, or did in its last answer.
- **Test:** `ConfirmationIT.confirmsNoPrimaryThatExcludedServerHasReplaced`.
- **Cost:** None.
