# Permits and one version mechanism on PostgreSQL

## The problem

Tables and views had different versions. A table's trigger updated one row per key in `key_version`, which slowed writers and added serialization failures. A view's trigger only appended to the outbox. The prototype of permits took both its edit numbers and its lock from `key_version`, so it was not known whether that table could go.

## What `key_version` provided, and what replaces it

| Need | Options | Choice |
|---|---|---|
| A rising version | The WAL position of the last write; the views' highest number plus count | The count. A WAL position falls when a dump is restored, and a failover can lose more of it than a new history adds to the versions. |
| The order of a key's writes in one batch, for exact receipts | Transaction ids, which are not in commit order; no order, so that no receipt of a hot key is exact; the WAL position | The WAL position, which is used for nothing else |
| A lock for an absent row | Advisory locks, of which a bulk insert would need too many; a row that is inserted and deleted at once; a row that stays until the next checkpoint | The row that stays, in `key_lock`. Only inserts and commits that change no row take it. |
| An edit number | The write number; a separate column | The column. With the write number, an earlier permit that is applied late supersedes a later one. |

The first design deleted the lock's row at once, so that no `REPEATABLE READ` writer could conflict on it. That is unsound for a commit with one snapshot: it cannot see an insert and a delete that follow the snapshot, and would revert the delete (mutant `SNAPSHOT_IGNORES_KEY_LOCK`). Only a unique or exclusion index looks past a snapshot. Probing one per concurrent transaction id, or keeping a GiST index of WAL ranges, was rejected by estimate and not built. The price of the row that stays is one remaining serialization failure, between two transactions that insert the same key.

Views mark an absent key's summary and delete it later. For a table that is not enough: a commit can compute its receipt's version between an uncommitted mark and the deletion. A table's summary is therefore deleted under the key's lock.

At first only the rows that a commit names got its permit's number. A row that its trigger or cascade wrote kept its write number, which is above every permit drawn so far. So in a batch with one draw, the insert of a review superseded the next write, to its product, although that was the later edit. Such rows now get the permit's number too.

A draw waits for a round first. Otherwise the round that finds an earlier `TRUNCATE` or `install` would raise the floor above a permit that was drawn after it.

## Rows that a write does not name

These rows were first not compared with the permit, because a counter that a trigger maintains would make concurrent commits of unrelated rows supersede each other. So a delayed delete's cascade removed a child that was inserted later.

| Option | Result |
|---|---|
| Compare only the columns that both writes changed | A counter is the same column in both, and the outbox would need the columns. |
| Exempt a trigger's update that follows another trigger's update | Counters never conflict, but a trigger that copies a value still reverts a later copy. It also needs a second edit number per key. |
| Compare every cached row | Chosen. Nothing is reverted, and a contended counter causes refusals with their own message. |

No rule can do better for a counter. `SET n = n + 1` and `SET n = 7` leave the same row versions, and a delayed write looks like a concurrent one. An expected failure demanded that a slow increment beside another writer succeed, while another demanded that a slow overwrite fail. The first was removed.

## Deadlines without the server's clock

The origin used to convert a deadline to the server's wall clock, and a late transaction looked for concurrent writes of its rows. A backward step hid that it was late. PostgreSQL offers no monotonic clock, and `statement_timeout` neither covers the delay before a statement arrives nor ignores the wall clock.

A commit with a permit now has no deadline on the server, since all its rows are compared. One without takes a second round trip for `COMMIT`, which the origin sends only before the deadline. That also protects tables that are not cached. The price is that the locks are held for one more round trip, or for 2 s if the origin is paused then. Treating the origin's last batch as an implicit permit would have saved the round trip, but a frequently written row would have needed this path as well. It was not built.

## Reads of hot keys

A version is a sum over the key's outbox rows, which stay for 5 to 10 s. With 5,000 rows, computing it took 1.39 ms. The origin now counts writes per key and folds a key's earlier rows into its summary after 32. The same computation then took 0.04 ms, with 100 rows left (one run of 500 calls each).

## Writers' rate

`pgbench -M prepared -c 8`, one `UPDATE` of an integer per commit, 200,000 rows of 1 KB, PostgreSQL 15, `synchronous_commit = off`. Three alternating runs of 3 s, with no origin; one round and one truncation follow each run. The 32-core machine had a load average of about 90 from other jobs, so trust the CPU times more than the rates, and neither closely.

| | Rate against plain, uniform | Zipf | Writer's CPU µs, uniform | Cleanup's CPU µs |
|---|---|---|---|---|
| Plain | 1 (6,359 to 9,743/s) | 1 (7,034 to 8,840/s) | 128 to 149 | |
| Schema 4 | 0.51, 0.43, 0.52 | 0.45, 0.35, 0.41 | 418 to 458 | 5 to 10 |
| Schema 5 | 0.60, 0.53, 0.63 | 0.67, 0.48, 0.59 | 292 to 363 | 18 to 23 |

The targets of 0.65 and 0.8 are not met. The short path for updates was not measured apart from the removal of `key_version`, and inserts were not measured. A first series with synchronous commits showed nothing, because every variant ran at 400 to 800 commits/s.

## The model

Two mutants of `row_edits.pml` first survived, `PERMIT_IS_WRITE_NUMBER` and `ROW_COLLECTED_ABOVE_SEQUENCE`. Both need a version that is well ahead of the sequence, which three writes cannot produce. The key now starts with six writes in its summary.
