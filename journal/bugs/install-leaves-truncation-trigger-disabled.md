# `install` left a disabled truncation trigger

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** After `DISABLE TRIGGER USER` and `install`, an unconfirmed server accepted `TRUNCATE`.
- **Cause:** The installer tested only that the trigger exists.
- **Fix:** It also requires `ENABLE ALWAYS`.
- **Test:** `ConfirmationIT.refusesTruncationAfterInstallHasRepairedDisabledTriggers`.
- **Cost:** None.
