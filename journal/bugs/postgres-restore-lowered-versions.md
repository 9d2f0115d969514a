# A dump that was restored under a running cluster lowered versions

- **Found by:** an independent test of PostgreSQL failovers and restores.
- **Symptom:** after `pg_restore` without `-1`, the next write had a version about 2^32 lower. During the restore, existing rows read as absent.
- **Cause:** the first round ran once `installation` was loaded. The sequence was still at its start, so the new offset missed the forks' offsets, and with `source_table` empty every table counted as tracked.
- **Fix:** a copy gets no first history until all triggers of the schema exist and the sequence is set. The triggers cover a parallel restore, and the sequence covers data that is loaded after the whole schema. Each error names the command that accepts the schema as it is.
- **Test:** `RecoveryIT.servesNothingUntilDumpIsRestoredAndThenRaisesVersions` interrupts a restore at three entries.
- **Cost:** one more lookup of the database's identity per round.
