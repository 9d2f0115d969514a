# An added standby inherited the setting of a removed one

- **Found by:** an independent test of the operator's tools and of PostgreSQL failover.
- **Symptom:** After `member remove` of an unpromotable replica and `member add` of a candidate, a promotion behind a partition gave stale reads and lost commits.
- **Cause:** The id stayed in `postgres.unpromotable_replicas`, and the new replica got the lowest free id.
- **Fix:** Both commands drop the id, and `remove` deletes the URL. A file with an unknown id still opens, because released versions wrote such files.
- **Test:** `StandbyCommandsIT.addsCandidateUnderTheIdOfARemovedUnpromotableReplica`.
- **Reproduction:** The original writes to the promoted server, which now refuses that until it is confirmed. A copy calls `confirm_primary()` first and leaves the old primary running. It shows the bug on 26d684c and passes on bbeeee7.
- **Cost:** None.
