# A gateway acknowledged a commit whose token covered a lost write

- **Found by:** a run of `scripts/check-independently` on a loaded machine, and a review of the first response, which had exempted such commits in the checker.
- **Symptom:** A chain of tokens read a delete that a restore then lost. Its commit over HTTP, sent while the members started, was acknowledged, and only its next read got `HISTORYCHANGED`. With 30 callers during a restore, 24 such commits were acknowledged.
- **Cause:** `CommitGroup` verified the token once, before the gateway could know of the restore. It then retried the commit in the new history, or accepted a receipt from it.
- **Fix:** The token's floor is compared with the current lineage before each attempt, which then fails with `HISTORYCHANGED`, and at the receipt, which then gives `INDETERMINATE`. The checker has no exemption.
- **Test:** `PipelineTest.retriesCommitInNewHistoryOnlyIfItsTokenHasSurvived`, `acknowledgesCommitOfNewHistoryOnlyIfItsTokenHasSurvived`, and the checker's `test_commit_with_lost_token_is_acknowledged`.
- **Cost:** Two comparisons per commit with a token. A commit that is in flight during the restore can still take effect, as one of a Java session can.
