# A user who had read a lost commit through the fallback went backward silently

- **Found by:** a tester of the web packages.
- **How it showed:** with the origins down, a Django or Spring user read their edit. A lagging standby was promoted, and their next page had the old title and status 200.
- **Cause:** the fallback only made the next read probe. A probe finds the current history, and says nothing of an earlier one.
- **Fix:** the fallback takes a token from the SQL function `export_token`, and the cookie stores it. [The design](../tokens-for-uncovered-reads.md) has the rule for commits without a position. A Django transaction's read does the same.
- **Test:** `test_user_lost_commits.py`, and `LostSqlCommitTest`'s tests of an unprobed commit of a token.
- **Cost:** each read of the database also scans `pg_locks` and looks for one outbox row, in the statement that already checked the token. A token with such commits needs a probe of its own. Hits are unchanged.
