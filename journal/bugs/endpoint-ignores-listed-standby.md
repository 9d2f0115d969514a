# Commits behind a writer endpoint did not wait for a listed standby

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** The standby streamed in cascade, or was disconnected while the primary restarted in recovery. Its promotion lost acknowledged commits.
- **Cause:** Only the primary's own WAL senders counted, and their records end with the timeline.
- **Fix:** A commit also waits for each listed reader that may be promoted and answers as a standby. The records still end with the timeline: the new primary cannot tell which was its own, and keeping all would stop commits after each failover. A standby that was thus forgotten [is not confirmed while it lacks a commit](rebuilt-candidate-was-confirmed.md).
- **Test:** `WriterEndpointIT.waitsForListedReaderThatHasNoWalSender`.
- **Cost:** One more query per reader in each group of commits, in parallel with the others.
