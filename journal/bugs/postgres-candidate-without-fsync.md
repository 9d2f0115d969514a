# A failover candidate with `fsync = off` passed the check

- **Found by:** an independent test of PostgreSQL failovers and restores.
- **Symptom:** `postgres check` printed that a failover loses no acknowledged commit.
- **Cause:** the setting was fetched for each standby, but tested only for the primary.
- **Fix:** `postgres check`, `up` and `member add` refuse such a candidate. An unpromotable standby may still have it off.
- **Test:** `InstallerIT.rejectsFailoverCandidateWithoutFsync`.
- **Cost:** none.
