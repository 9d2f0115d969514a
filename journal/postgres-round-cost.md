# What rounds, misses and the cleanup cost PostgreSQL

## Problem

In the marketplace sale PostgreSQL used 60% of all CPU. A round took 5.7 ms and a single miss 1.2 ms, most of it in catalog checks. Wall times on a shared machine varied threefold, so most figures here are thousands of instructions per call: `valgrind --tool=callgrind` on `postgres --single` 15, less an empty statement. A prepared `SELECT` of one row is 37.

## Catalog checks

| Check | Fingerprint | Digest by index, summed | **Digest by `ctid`, one array** |
|---|---|---|---|
| One table, per read or commit | 697 | 268 | 194 |
| All tables, per round (three) | | 420 | 290 |
| Our own schema, per round | 2.9 ms | 2,296 | 1,112 |
| A whole round without writes | | 3,576 | 2,269 |

A digest hashes the `xmin` of the catalog rows behind a fingerprint. It is only a shortcut: on a mismatch the fingerprint decides, and the next round stores a new digest. Starting a scan costs about 30 and each row 1, so the number of scans matters for one table and the number of rows for many.

Reading found one trap. After `VACUUM FULL` of a catalog, a stored `ctid` can denote another row with the same `xmin`, since one transaction usually creates many tables. The digest therefore includes the catalogs' file nodes.

**Not built: a check whose cost does not grow with the tables.** A prepared statement that names every table as a `regclass` constant is planned again after any change to one, so a value that is folded at planning would show a change for free. But a commit is visible before it sends its invalidations. Closing that window takes a scan of `pg_locks` (585), and a standby has no such evidence. A direct update of `pg_trigger` sends no invalidation at all, so one row per table would still be read. The estimate for a round with 1,000 tables was 1.5 times a small one instead of the measured 2.1, for about 70 lines of session state in the freshness argument.

## Skipped rounds

After a round that found nothing, the origin only compares the snapshot, the history and the timeline (316). The state is read before the round that verifies it. Read afterwards, it would cover a migration between that round's check and its end, and no later round would look.

## Partitions

A prepared statement locks and opens every partition. Above about 70 partitions per key, each key gets its own plan, as keys beside a locked partition already did. With 1,500 partitions a miss fell from about 100 ms on a busy machine to 3.8 ms on a quiet one. The rest is mostly the digest's three rows per partition.

## Cleanup

At 25,000 rows/s over 3 million keys, under `pg_stat_statements`, one run each:

| | Before | After |
|---|---|---|
| Summarizing an outbox row | 19 µs | 14.5 µs |
| `append_batch` with about 480 writes | 5.9 ms | 2.1 ms |

The upsert probed `write_summary` twice and logged a row lock. Now one probe yields the `ctid` to update. The cleanup also started at the lowest transaction id for every chunk, so under an old snapshot it scanned all dead rows again. It now keeps a cursor.

A standby ignores the hints that mark index entries dead, so a miss there visited every outbox row of its key since the last vacuum. A chunk that completes a snapshot now raises the key's `folded_number`. That relies on the row lock's order, so a view's key still visits its dead rows.

With a writing transaction open for 7 minutes at 5,000 rows/s, the live outbox stayed at 30,000 to 51,000 rows, and a round at 462 buffers. The cleanup took 4.4 to 6.9 s a minute. Dead rows added 48 MB a minute to the outbox and 26 MB to the summaries, until the transaction ended.

**A failed attempt: collecting emptied lists.** An empty list without writes took the highest collected version of its view. The model passed, because it has no cache. But that version rose without an invalidation, so a session read it from the primary and then a lower one from a cache. It was reverted. What remains is a contract change: an empty list could have no version, like an absent row, and its version would then fall when it is emptied.

**A second failed attempt: the constant version 1 for `[]`.** The summary of an emptied list view could then be collected like an absent row's. But a present value's version fell, which the manual rules out and an existing test of a column swap caught. Listings kept their summaries anyway. It was reverted: the growth is one row per key that was ever written, while a falling version can mislead every program that compares versions.

## Trigger

Thousands of instructions per written row, with the user's statement:

| Trigger | One-row `UPDATE` | 25-row `UPDATE` |
|---|---|---|
| None | 71 | 19 |
| Returns at once | 82 | 23 |
| One bare `INSERT`, into an outbox without indexes | 123 | 61 |
| One bare `INSERT` | 157 | 93 |
| The product's | 188 | 102 |

The guards are a quarter of the cost for one row and a tenth for many, so the update path stays as it is. Two others changed:

| Write | No trigger | Before | After | Change |
|---|---|---|---|---|
| One-row `INSERT` | 56 | 290 | 259 | The key's lock is tried inline |
| Bulk `INSERT`, three views | 51 | 334 | 269 | One statement for all view keys |
| Bulk `UPDATE`, two of them affected | 66 | 264 | 238 | The same |

In wall time that gain is within the noise. Bulk writes stay far above 2.5 and 2 times the plain statement. Each recorded view key needs a heap row, a conflict check and three index entries, about 55, so two keys alone exceed that. Only invalidating the whole view would meet it, which moves the cost to the readers.
