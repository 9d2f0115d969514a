# Keeping one table's trouble its own

## Problem

Any catalog change, and any transaction of over 50,000 rows, emptied the caches of all tables. One locked table failed 195 of 200
misses on another.

## What counts as a change

The fingerprint hashed the `xmin` of catalog rows, which also changes with a default or a grant. Hashing their content instead fixes
those, but cannot accept a new enum label while it notices a renamed one, or accept a new partition. So the fingerprint is now a list of
facts, and the round classifies the difference. That difference is also the cause in the log.

Content loses one thing that `xmin` caught: a column that is renamed, written and renamed back in one transaction. The trigger now
marks such a transaction itself. The trigger's own row is still compared by `xmin`. That missed two columns that swap names and
swap back, as a later test showed. We then counted a column's `xmin` unless a change to its settings explained it. That was wrong both ways: a
`GRANT` after the swap hid it, and a repeated `GRANT` invalidated the table.

The catalog keeps no other trace of a rename, so the trigger now compares the columns' numbers, once per plan. Treating a difference as a bulk
write would invalidate the table at every write after a restore that renumbers columns. It only makes the round count `xmin` (`ColumnSwapIT`).

A partition counts as harmless only if it is empty when the round sees it. We found no way to tell `CREATE TABLE ... PARTITION OF` from
a table that is created, filled and attached in one transaction. `VACUUM FULL` still invalidates its table, because its new file looks
like that of a `TRUNCATE`, or of an `ALTER COLUMN ... TYPE ... USING` that keeps the type and changes every value.

## Large transactions

One position was one message at every hop, and one round had to load it before it could answer a probe.

| Option | Result |
|---|---|
| Raise the limit | Not built. An earlier prototype that moved a million rows in a round stalled probes for 1.5 s, and the message has no bound. |
| Let relays and caches accept a position in parts | Not built. It changes every consumer and the proof. |
| **Give the batch 400 positions, and each page of 12,000 writes one of them** | Nothing changes beyond the origin. Chosen. |

Counting the rows to reserve exactly enough positions would itself delay the round, and positions cost nothing.

On a busy machine, an `UPDATE` of a million rows that were both a table and a view (2 million keys) reached the cache nodes within 2 s of
its commit. The slowest read of another table with `MAXSTALE 0` took 264 ms, none failed, and all 20,000 of that table's entries stayed. The transaction took 37 s,
because it now records every row.

## Locked and broken tables

A queue per table would need connections in proportion to the tables. Instead a table gets its own queue only after a timeout.
That was not enough by reading: every read of a broken table is a miss, and admission charged it before the refusal. Such reads
are now refused first.

We first reported a broken table as an invalid request, to stop the client's retries. A fault scenario failed on that, rightly: callers fall
back to the database on "unavailable", not on "rejected". It now has its own error code.

## Not solved

`pg_dump --table` prints every trigger that is not internal, and only a superuser's edit of the catalog can make one internal. A
publication `FOR ALL TABLES` includes every logged table, and ours must be logged. The first has a tested recipe, and `install` refuses the second.

On PostgreSQL 15, `ALTER EXTENSION ... ADD` accepts no trigger, and neither `DEPENDS ON EXTENSION` nor `--exclude-schema` keeps one out of
the dump. Plain `psql` (exit code 0) and `pg_restore` (1) restored all but our trigger. `psql --single-transaction` with `ON_ERROR_STOP` restored nothing.
