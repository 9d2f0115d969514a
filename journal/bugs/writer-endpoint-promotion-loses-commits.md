# A promotion behind a writer endpoint lost acknowledged commits

- **Found by:** a documented limit, reproduced by an independent test of PostgreSQL failover.
- **Symptom:** The standby was stopped, a commit was acknowledged, and the promoted standby lacked it.
- **Cause:** Behind an endpoint no standby was a candidate.
- **Fix:** The origin records the primary's WAL senders as unlisted standbys, and a receipt waits for their flush. A record ends when its standby reconnects and catches up, when its slot is dropped, or when the timeline changes, since one of the old records is the new primary. Counting every inactive slot was rejected: platforms keep a slot for the failed primary, so each failover would stop commits. See also [the conditions that remain](../postgres-failover-conditions.md).
- **Test:** `WriterEndpointIT.acknowledgesNoCommitUntilStoppedStandbyHasIt`.
- **Cost:** A commit polls the primary until the slowest standby has flushed it. Commits stop while a standby is down, and one that is removed without a slot must be excluded.
