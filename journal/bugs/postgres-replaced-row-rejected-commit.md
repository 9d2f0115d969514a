# A commit was rejected if its row was deleted and reinserted meanwhile

- **Found by:** an independent test of clients and connectors.
- **How it showed:** A partial value that waited for such a transaction got a NOT NULL violation.
- **Cause:** The waiting statement saw the deletion but not the new row, so the commit tried an insert.
- **Fix:** The row is looked up again in a new snapshot.
- **Test:** `CommitIT.updatesRowThatWasDeletedAndInsertedWhileCommitWaited`.
- **Cost:** One more statement for a group that inserts rows.
