# A batch job's hits made reads fail during a short lock

- **Found by:** a tester of the fixes for overload and credentials.
- **Symptom:** With 45,000 hits in progress, over half of the reads of a table failed during a lock of 0.8 s.
- **Cause:** The limit on reads that await a retry was compared with all reads in progress.
- **Fix:** Only the reads that await such a retry count against it.
- **Test:** `TableRefusalTest.awaitsLockWhileOtherReadsUseOverHalfOfPendingReadCount`.
