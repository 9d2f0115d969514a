# A PgBouncer pool of one or two connections delayed every statement

- **Found by:** an independent test of the failover fixes.
- **Symptom:** with one connection, the application's `SELECT 1` took 290 ms instead of 1 ms.
- **Cause:** the two reservations for probes took the whole pool.
- **Fix:** `PoolSizeCheck` allows them only once the pool has granted three transactions at once.
- **Test:** `SharedPoolIT.reservesNoConnectionOfSmallPool`.
- **Cost:** a failing check occupies a small pool for 200 ms, at intervals that grow from 1 s to 30 minutes. While an application fills such a pool, probes wait too. A pool that shrinks keeps its reservations until the origin restarts.
