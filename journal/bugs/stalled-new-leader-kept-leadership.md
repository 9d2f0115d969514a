# A leader whose disk stalled before its first commit kept its leadership

- **Found by:** an independent test of [the handover's fix](stalled-output-delayed-handover.md).
- **How it showed:** a member with a stalled log won an election, and the store had no primary until that log resumed.
- **Cause:** Ratis refuses a transfer of leadership until the term's first entry is committed, and commits nothing that the leader has not synced. The leader's heartbeats prevented an election.
- **Fix:** if the transfer fails and the log is still stalled, the leader steps down.
- **Test:** `FailoverIT.leaderThatStallsBeforeFirstCommitResignsBeforeItLogs`.
- **Cost:** the followers then wait for their election timeout, three to five times `store_failure_timeout_ms`. The stalled member often wins that election too: in the test, a round takes about 2 s, and the longest of 30 runs took 44 s.
- **Open remainder:** `test_store_commits_soon_after_election_of_stalled_member`, as an expected failure that depends on a race.
