# The independent checker rejected a commit that overlapped a restore

- **Found by:** a run of `scripts/check-independently` on a loaded machine.
- **Symptom:** `history_change_reported_once` and `reported_age` failed for one chain of tokens. It read a delete that a restore then lost, committed over HTTP while the members started, and got `HISTORYCHANGED` on its next read.
- **Cause:** The checker took the acknowledgement as proof that the token had entered the new history. The gateway had checked the token before it could know of the restore. It then reported the commit truthfully and returned a token that still covered the lost delete, so no read went below it.
- **Fix:** Such a commit does not move its chain to a history, unless that gateway had already answered from it, or the chain's next call succeeds. A review added the second condition, without which a next read from the earlier history could miss that commit.
- **Test:** `test_lost_token_fails_after_commit_that_overlaps_adoption`, `test_lost_token_continues_after_commit_that_overlaps_adoption`, `test_token_misses_own_commit_that_overlaps_adoption`.
