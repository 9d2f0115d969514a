# The latency of one commit on PostgreSQL, and pipelines

## The problem

A commit through a gateway took 29 times as long as a plain `UPDATE`, and a pipeline on one connection reached 0.03 of the rate of plain transactions. A profile showed no single cause. A commit ran about 100 nested statements, most of which cost more to start than to run, and its receipt waited for a round that checked the whole catalog. Groups started at most every 8 ms. The database did not enforce predecessors, so a connection had one commit in flight.

The floor is the write with its trigger (0.13 ms), one flush (0.25 ms), and the hops from the caller to the server and back.

## Changes

The figures come from `scripts/bench-postgres`, on PostgreSQL 15. Runs on six reserved cores of a busy machine are about twice as slow as on an idle one, so compare only within a column.

| After | Latency against plain SQL, busy | Idle | Pipeline against plain, busy | Idle |
|---|---|---|---|---|
| Nothing | 24 to 32 | 29 | 0.02 to 0.03 | 0.03 |
| Plans, predecessors, no group timer | 22 to 27 | | 0.65 to 0.73 | |
| Catalog digests, rounds without a check, series | 16 to 17 | 10 and 13 | 0.82 to 0.92 | 0.65 and 0.76 |
| One round trip, the gateway's window | 16 to 18 | | 0.63 to 0.88 | |

The changes in one row were not measured apart. The last row shows no gain in the ratio, although the commit fell from 7.2-8.2 ms to 5.7-7.1 ms; the reference was faster too. It was not run on an idle machine. The first row gained little latency because a round had meanwhile grown to 5 ms.

**Plans.** A single write runs one prepared statement between two short functions. That path decides only that a write is applied. Anything else rolls back or changes nothing, and the general function then finds the outcome, so refusals are still decided in one place. The server generates the statement with the general path's functions. The origin keeps it, and each transaction verifies it under the table's lock. Moving the permit's check from before the write to after it, and merging the checks into one query, saved 16% of the SQL time in an interleaved `pgbench` run. The price is an error in the server's log for each superseded write.

Partitioned tables get no plan, because a generic plan locks every partition. Nor do tables with rules or statement triggers, which could tell that the statement has both an `UPDATE` and an `INSERT`.

**One flush.** Without synchronous standbys a planned commit is asynchronous, and the round before its receipt flushes it.

**Predecessors.** The queue treats a request id like a key, so a pipeline keeps its order and can share a group. The server checks that each predecessor has an outcome. A set of recent outcomes in the origin would have been cheaper, but a crash can lose an outcome that the origin remembers.

**Rounds without a check.** A round that only receipts await skips the catalog if every transaction since the last batch was a commit without user code, a draw or a round. A draw then needs no round. This makes a commit independent of the number of tables only while nobody else writes. A barrier for synchronous standbys also counts as another transaction. Skipping the check for every receipt was rejected: a write could then [precede an earlier migration](bugs/postgres-write-preceded-earlier-migration.md).

**Series.** Pipelined commits that cannot share a transaction run back to back on one connection.

**The gateway's window.** With 256 commits in flight, a table with a 10 ms trigger would have exceeded their timeouts. A connection now starts with 16, and adapts that number to commits of at most 0.5 s.

## Defaults that only inserts evaluate

A `created_at` column with the default `now()` gave every commit its own transaction. A group now locks its rows first, and shares a transaction if all exist. If at most one commit in 16 inserts or deletes, only those run alone. A pipeline of such updates rose from about 550 to 2,550-3,240 commits a second in three runs.

## What stands in the way

Commits that share nothing now reach 700 to 870 a second. Their ratio rose more, from 0.14 to 0.29, because that machine's plain pipeline had 2,600 a second instead of 4,000.

A planned commit runs 2,170 thousand instructions: 180 for the transaction and its settings, 440 before the write, 380 for the write and 1,170 after it. Starting statements is 40% of that. The pipeline target allows about 600, and we estimate 1,000 for the write, the request's row and the version alone. Sending several transactions per round trip would save an estimated 15%.

## What failed

- The first planned commit took five round trips. Its null parameters had no type, so the driver had the statements described, and then waited for the server around each one with a result of unbounded size. `pg_stat_statements` showed only half of the time, and `strace` showed the rest.
- Commits that share no transaction miss the pipeline target by far. Each runs about 0.8 ms of SQL, against 0.25 ms for a whole plain transaction.

## Not built

- The round on the commit's own connection and thread. It would save two thread switches and a round trip, an estimated 0.25 ms.
- Plans for transactions of several writes.
- Several transactions of a series in one round trip, which matters when the server is far away.
