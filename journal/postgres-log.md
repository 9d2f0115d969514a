# An invalidation log on a user's PostgreSQL table

## Problem

The cache needs a gap-free log with positions, a linearizable probe, and reads that say which positions they
reflect. PostgreSQL offers none of these for an existing table, and other programs write to it in plain SQL.

## Where positions come from

The figures in this table are from a prototype on PostgreSQL 18.6 that preceded the module.

| Option | Result |
|---|---|
| Poll an outbox by sequence number | Loses writes: numbers are drawn in one order and committed in another. |
| Logical decoding | 34 of 71,731 commits were decoded before they were visible. It gives reads no version, misses DDL, and needs a slot. |
| Move outbox rows into numbered log rows | Correct, but a probe took 1.5 s across a 1M-row update, and 86 ms under a held snapshot. |
| **Number snapshots** | A probe took 2 ms typically and 41 ms across that update. Chosen. |

## Waiting for the batch

The prototype answered at once and bounded a write's position by "last batch + 2". That has two faults. It returns
values whose asynchronous commit a crash can still undo. And a writer's delete cannot be numbered, so a delayed
stream would leave only revalidation against the database.

Now a commit, and a primary read of an unsequenced row, wait for the write's batch. The batch's own synchronous
commit flushes the write, which closes the first hole. The origin reads each batch's keys anyway, so it numbers
them per slot in memory and puts the number in the receipt. SQL could not do it, because it lacks the key hash.
The slot counts go into a checkpoint row, so an origin restart keeps the history. Only plain SQL writes leave
gaps, and reading those is charged. The price is a second flush in each commit's latency.

Because no future position is handed out, an idle database needs no batches at all, and writes no WAL for probes.

At first a receipt was exact only if its write was the key's only one in the batch. With two keys edited 100 times
a second and commits grouped, that was often false, so the writer could not offer its value and readers went to
the database: 88% of hot reads after a write were on time. The key's *last* write in a batch is just as good a
fill, and is now exact. In the same run 73% of the reads that waited 2 ms for a standby were refused, partly since
its position was polled every 10 ms; a waiting read now triggers a poll. These two changes were measured only together.

## Versions

A counter per key restarts when its tombstone is collected. Versions are therefore drawn from one sequence, under
the key's row lock. After TRUNCATE or DDL every version must rise without touching every row:

- `max(key, table)` fails: a write that drew its number before the change and commits after it shares a version with
  the value before it.
- `key + table`, with the table's part rising by 1, fails once a version row is collected and the row returns through
  `ATTACH PARTITION`.
- The table's part rises by a fresh sequence value, which exceeds every key's part. Chosen.

A black-box test then showed versions going back after a promotion that lost commits, so an `If-Match` from a lost
write could match another value. Each new history now raises every version by at least 2^32.

## Changes that fire no trigger

Checking the catalog only in the probe leaves a window in which a read returns a new value under an old version,
and on a standby that window has no bound. Each read therefore recomputes the fingerprint in its own snapshot, for
38 µs per query. With that check, a TRUNCATE trigger is unnecessary: the file node is in the fingerprint.

## Rejected

- **An unlogged outbox**, since a crash starts a new history anyway. A prepared transaction survives the crash, its
  outbox rows would not, and its later commit would invalidate nothing. `RecoveryIT` has that case.
- **The column list in the trigger's WHEN clause.** It would block `ALTER COLUMN TYPE`. The comparison is in the
  function, which also has to survive a retype in sessions that have cached its plan.

## Found by the tests

A role whose default isolation is SERIALIZABLE cannot run any query on a standby, so the role checks failed and with
them every probe. Each statement sent to a standby now names its isolation level.
