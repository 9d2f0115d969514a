# The workload checker backdated a write that a promotion had lost

- **Found by:** a run of `PostgresCommandsIT` on a loaded machine.
- **Symptom:** One write was reported as lost although it had "committed" 4 s before the promotion. The run's logs were not kept, so the cause was inferred from its report.
- **Cause:** A row's last write got the time of the row's last outbox record. A plain SQL write that is lost before the audit reads it has no record, so it got the time of the previous write.
- **Fix:** A plain SQL write of the ended history that was first seen after the standby's last replayed commit keeps its own time. A review found that the first version also exempted the promoted server's writes, and so passed a stale read of one without a receipt.
- **Test:** `CheckerTest.takesNoCommitTimeOfLostWriteFromOutboxRecordOfEarlierOne` and `takesCommitTimeOfSqlWriteOnPromotedServerFromItsOutboxRecord`.
- **Cost:** Such a write counts from its acknowledgement, which can follow its outbox record.
