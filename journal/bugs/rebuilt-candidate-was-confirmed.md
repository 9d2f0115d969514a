# A server that lacked acknowledged commits was confirmed

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** A candidate was rebuilt from an older backup and promoted before it had caught up. Its origin confirmed it. So did the origin of a writer endpoint for any lagging standby.
- **Cause:** The confirmation assumed that a server still has all that it once flushed, and checked nothing behind an endpoint.
- **Fix:** Each origin keeps two log positions: the last that it acknowledged, and the highest that its own standby has replayed. A server below either is left to an operator. Both are written to disk once a second. A restore of a listed primary is exempt, since it is meant to lose commits. So is any server that promoted itself at a recovery target given as a time, an LSN or `immediate` (`WriterEndpointIT.confirmsPointInTimeRestoreThatLacksAcknowledgedCommit`). A base backup shows nothing of what followed it, so an origin that knows must be reachable.
- **Test:** `ConfirmationIT.confirmsNoCandidateThatWasRebuiltFromOlderBackup`, `WriterEndpointIT.confirmsNoServerThatLacksAcknowledgedCommit`.
- **Cost:** One small synced file write per second and origin while the database changes. Any other restore behind a writer endpoint looks like a lagging standby, and needs `confirm_primary()`.
