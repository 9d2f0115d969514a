# Node kept a table's reads on a socket that another table had stalled

- **Found by:** a tester of the packages. No release had this bug.
- **How it showed:** with 12 other tables in use, one table's lock delayed all 300 hits of another by more than 1 s, and about 90 failed.
- **Cause:** a group stayed on a shared socket while it had a pending pipeline there, and behind the lock it always had one.
- **Fix:** a stalled socket keeps only the group of its oldest pipeline.
- **Test:** `socket-pool.test.js`.
