# Folds and the cleanup cancelled each other

- **Found by:** the origins' logs of a marketplace run on 59 machines.
- **Symptom:** Cleanups and folds failed with lock timeouts while the outbox grew to 1.8 million rows.
- **Cause:** Each waited 200 ms for the summaries' lock, but a chunk holds it for about 1 s. One timeout cancelled the cleanup of a whole interval and reset its page size. A failed fold forgot its keys.
- **Fix:** Both first wait up to 5 s for that lock alone. Other locks keep the timeout of 200 ms.
- **Test:** `CleanupLockIT`.
- **Cost:** A waiting fold occupies one connection. The outbox still grows while the cleanup's backend gets too little CPU time.
