# `member add replica` accepted another database

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After a promotion, the cluster read and wrote the staging database on that server.
- **Cause:** The command checked only that the URL leads to a standby.
- **Fix:** It compares the system identifier and the database name with the primary's.
- **Test:** `StandbyCommandsIT.refusesToAddAStandbyUrlOfAnotherDatabase`.
- **Cost:** None.
