# After a restored dump, commits skipped a failover candidate

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A standby was down during `pg_restore --clean`. Commits were acknowledged without it, and a failover to it lost them. It was either unlisted, the dump's primary, or excluded in the dump.
- **Cause:** The records of standbys and exclusions are rows of the restored schema. The first round deleted the standbys, kept the dump's exclusions, and took the dump's primary for a replaced one.
- **Fix:** Every origin keeps a snapshot of the primary's records in its state file. The first round after a restore on the same system and timeline inserts the snapshot's standbys, and deletes the exclusions that had ended. It adds no exclusion, so an outdated snapshot can only make commits wait. In a first attempt only the serving origin took snapshots, but the backup origin takes over during a restore and can run that round.
- **Test:** `RestoredCandidatesIT`.
- **Cost:** One more query in each poll of the primary, and one more statement in each round's message.
- **Still open:** The origin of that round may have no current snapshot, because it lost its file or was down when the records changed. Ignoring all restored exclusions would stop reads after `pg_upgrade`, whose standbys are down and excluded. `test_restored_dump.py` is the expected failure.
