# A standby's delayed replay stopped a new origin's commits and `import`

- **Found by:** a review of the failover fixes.
- **How it showed:** a report on the synchronous standby delayed its replay for 30 s. After `primary-1` was stopped, commits failed for 31 s. `import` failed with no fault at all.
- **Cause:** a standby counts once its replay position has [risen on its connection](diverged-standby-confirmed-commits.md). Each process kept the first position in its own memory, so each needed a further rise.
- **Fix:** the process that first sees a WAL sender stores its replay position in `fencecache.standby_connection`, and later processes compare with that. The row states a fact about one connection. Its id has the sender's start time, so no restore, dump or promotion can apply it to another connection.
- **Test:** `test_paused_replay.py`. `DivergedStandbyIT` now also uses a second barrier, which has only the stored position.
- **Cost:** two statements in each process for each new connection of a standby.
- **Not covered:** a standby whose replay is already delayed when the first origin or command sees its connection. It looks exactly like a diverged standby whose replay is paused, so commits wait for it.
