# A leader whose disk stalled before its first commit kept its leadership

- **Found by:** an independent test of [the handover's fix](stalled-output-delayed-handover.md).
- **How it showed:** a member with a stalled log won an election, and the store had no primary until that log resumed.
- **Cause:** Ratis refuses a transfer of leadership until the term's first entry is committed, and commits nothing that the leader has not synced. The leader's heartbeats prevented an election.
- **Fix:** if the transfer fails and the log is still stalled, the leader steps down.
- **Second fix:** the stalled member often won the next election too, for up to 44 s. A member now requests no vote while its log has an unsynced entry (`TransportRpc.waitForLogSync`). It still grants votes. Its first election cannot be prevented, because an idle log shows no stall.
- **Measured:** on real processes with `fdatasync` delayed, the stalled member won the first election in 8 of 12 runs, and never a second. Commits resumed after 2.0 to 3.1 s in those runs.
- **Test:** `FailoverIT.leaderThatStallsBeforeFirstCommitResignsBeforeItLogsAndIsNotElectedAgain`; `test_store_commits_after_at_most_one_term_of_stalled_member`. The latter was an expected failure that allowed a pass, so nothing showed that the second fix had worked.
- **Cost:** the followers wait for their election timeout, three to five times `store_failure_timeout_ms`.
