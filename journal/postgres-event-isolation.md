# What one table's events cost the others

The target: beside an open load of 3 million rows with eight listings, a `GRANT` on 200 tables, or a snapshot that is held for a million transactions, no call of another table fails, and its p99 at most doubles. `scripts/bench-postgres open_load`, `grant` and `old_snapshot` measure it. Calls are timed from when they fall due, so a stall counts for every call that it delays.

The figures here are single runs on a machine with about three runnable threads per core. They show causes, and are no result for the target.

## What the benchmarks found

No call failed in any run, but the loads reached only 1.3 and 1.7 million rows within their time limit. Two events delayed other tables, both through the round that all tables share.

| Event | Cause | Change | Before | After |
|---|---|---|---|---|
| The commit of 600,000 rows | Each round read 24,000 rows of the batch, and a commit waits for up to three rounds | `PageLoader` reads them on another connection | p99 of commits: 1.8 s | 0.45 s |
| `GRANT` on 200 tables | The round read `pg_locks` twice per table, and planned three SQL functions again for each | It reads the locks for all tables together, and those functions keep their plans | The round's SQL: 0.74 to 1.02 s | 0.23 to 0.39 s |
| | The origin allocated 37,000 keys per table, to find one for each slot | It reuses one array | `DB.SYNC`, with both changes: 1.4 to 2.3 s | 0.66 to 0.76 s |

`PageLoaderIT` and `ManyTablesIT` test the changes. The loader has no reserved connection, so rounds take over if its query fails or takes a second. It stops once it has reached a query's head: otherwise steady writes could keep every later page out of the rounds, and no receipt would be exact.

## What still stands in the way

- A round must invalidate all changed tables before it answers a probe, and that needs each one's facts. It computes them three times, in about 40% of its time.
- An invalidated prefix is 4,096 records, although [many are merged](bugs/grant-on-many-tables-stopped-all-reads.md), and a large commit one per key. They pass the origin's event loop and the one stream, ahead of other tables' records. A session whose floor is beyond them reads from the origin meanwhile. A record for a prefix in all slots would change the wire protocol.

## The joins of a listing that is behind

With 8, 40 and 200 readers of a join of about 50 ms, the origin answered 50 to 95 reads a second, so the rate does not collapse. No call of another table failed. The joins did [starve another listing](bugs/listing-backlog-starved-other-listings.md), which is fixed. They added no row to `write_summary`.

## Left as they are

| Limit | Why |
|---|---|
| A new or invalidated listing is not cached until it is rebuilt | After an unrecorded change, nothing says which entries are still right. |
| `DB.SYNC` waits for the steps of all listings | It does not know which keys will be read, and a session's floor is one position. Not waiting needs a floor per listing in sessions and tokens, which changes both formats. The wait ends after a second, when the listing is suspended. |
| A `null` reference to a listing can fail | The two listings skip different states, so no position proves that the target was absent when the referrer was read. A proof needs a new request that reads both in one snapshot. |
| `write_summary` keeps a row for each list key that was written | The version of an empty list may neither fall nor change without an invalidation. [Each design](bugs/postgres-empty-list-keeps-version.md) breaks one of these, or flushes the view. |
