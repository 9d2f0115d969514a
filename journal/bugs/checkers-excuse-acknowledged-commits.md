# Both checkers excused lost commits after a promotion

- **Found by:** a review of the checkers.
- **Symptom:** A planted loss of an acknowledged commit passed both. So did a batch that returned a value below its session's floor beside `HISTORYCHANGED`.
- **Cause:** They treated a commit through fencecache like a plain SQL write, which an asynchronous standby may lack. If the standby had replayed no commit since its start, the workload checker excused its whole history.
- **Fix:** Only plain SQL writes and unacknowledged commits may be missing. The standby's last checkpoint bounds the loss if it has replayed no commit. The exemption of batches is gone.
- **Test:** `CheckerTest.requiresEveryCommitThatTheCacheAcknowledgedBeforeAPromotion`, and three cases in the independent check's `test_checker.py`. All failed before the fix. The stricter checkers then passed `postgres_failover` at scale 0.01 (5,722 acknowledged writes), and the independent check's `promotion`, `restores`, `crash_postgres` and `promote_standby`.
- **Cost:** None.
