# An origin interrupted the application's transactions behind a shared pooler

- **Found by:** a tester of the fixes to failover, before any release had the defect.
- **How it showed:** the application's `UPDATE` waited for a stopped standby, and returned as a success after 11 s. A failover then lost it. An application's idle transaction was terminated likewise.
- **Cause:** [the search for abandoned transactions](stopped-origin-kept-row-locks.md) knew them by `application_name`. PgBouncer leaves that on the server's session for a client that sets none.
- **Fix:** each of our transactions takes a shared advisory lock, which ends with it. A transaction needs both the lock and the name to be interrupted. Setting the name for each transaction would make the server report it to the pooler twice.
- **Test:** `AbandonedSessionIT`, whose simulated origins now begin their transactions as real ones do.
- **Cost:** one lock per transaction of ours.
