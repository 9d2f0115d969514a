# What a written row costs the primary

## Problem

On separate machines, plain PostgreSQL carried the marketplace's 25,000 rows a second on 8 cores. With fencecache that primary saturated at about 20,000. Rounds then fell to 3 a second, streams fell behind, and reads failed.

Wall times on the shared machine varied fivefold, so changes are measured in thousands of instructions, as in [the earlier entry](postgres-round-cost.md). Those counts repeat within 1%.

## Where the time goes

CPU samples of PostgreSQL at 25,000 rows a second, after the changes below. One run on 10 saturated cores, with one standby:

| Work | Share, % |
|---|---|
| The writers' own statements, and the origin's reads | 33 |
| Protocol, planning and commits | 17 |
| The trigger | 18 |
| The checker's version query, which the control does not run | 14 |
| Cleanup and rounds | 9 |
| The standby | 6 |
| Vacuum | 2 |

Sleeping on locks took under 0.2% of the CPU. Our tables add 6.2 WAL records and 515 bytes to a row's own 3 and 470.

## The floor

A version must survive the deletion of its outbox rows, and a read must find a key's writes. Any design with those two properties inserts an indexed row, deletes it, and updates a row per key.

| Thousands of instructions per row of a 25-row statement | Floor | Before | After |
|---|---|---|---|
| Trigger: a heap row and two index entries | 32 | 87 | 87 |
| Round: one index scan | 1.3 | 5.8 | 3.4 |
| Cleanup: a delete, a probe and an update | 29 | 60 | 46 |
| Sum | 62 | 153 | 136 |

The user's own update is 35. The sum is 2.2 times the floor, and three quarters of the excess is in the trigger: 9 for its call, 12 for its guards and 34 for starting and ending an `INSERT`.

## Changes

| Change | Before | After |
|---|---|---|
| The cleanup is one `MERGE`, per row | 60 | 46 |
| A round counts at most 32 rows and otherwise takes a range of positions, per row | 5.8 | 3.4 |
| One query decides that a round has no change to record, and the system id is read once per plan, per `append_batch` | 2,470 | 2,130 |
| `find_write_version` looks up its table once, per key | 45 | 35 |

A round's cost per row matters although it is small: on a saturated primary its backend gets a tenth of a core. In a later run on separate machines, with other changes too, rounds were 2% of the running backends, and the primary saturated at 23,100 rows a second.

Two thirds of what remains of `append_batch` are the catalog digests. Checking our own schema less often would save 1,150, and was rejected because a probe could then miss a replaced trigger function.

## Statement triggers

Only they can avoid an `INSERT` per row. A [later attempt](postgres-statement-triggers.md) lost too. These prototypes have none of the guards:

| Thousands of instructions per row | Plain | Row trigger | Statement trigger |
|---|---|---|---|
| One-row `UPDATE` of a table | 89 | 203 | 180 |
| 25-row `UPDATE` | 35 | 122 | 71 |
| Bulk `INSERT`, three views | 50 | 278 | 167 |
| The same, if only list keys are checked for duplicates | | 238 | 118 |
| Bulk `UPDATE`, two views | 58 | 247 | 144 |
| The same, if only list keys are checked for duplicates | | 227 | 118 |

With both changes, bulk writes would just reach their targets of 2.5 and 2. We kept the row trigger for two reasons:

- A statement trigger does not fire for logical replication, for a write to a partition, or for a write through an inheritance parent, which changes no catalog row of the child that a digest covers. Each case needs the row trigger as well, and a rule for which one records.
- An upsert fires two statement triggers. With the guards we estimate 70 to 135 more for each of the sale's 5,000 single rows, which cancels 40% to 80% of the gain on its feeds.

Skipping the duplicate check alone gains 8% to 14%, for another column and several outbox rows per view key and transaction. It was not adopted.

## What else failed

| Attempt | Result |
|---|---|
| Computing the outbox row's numbers before the `INSERT` | 1.5 less per row, and 7 more per transaction |
| No sampling of the size limits; no partial index; no guard triggers | 2.2, 2.7 and 1.0 less per row |
| One join in `summarize_writes` | No gain |
| Eight insertion points in `outbox_order`, with 128 writers on 6 cores, three runs each | Waiters for a page lock fell from 52-64 to 17-27. The rate (11,000-13,900 against 11,300-14,300 a second) and p99.9 (64-127 against 69-115 ms) did not change. |

## The budget of one second

The first tables count rows, and hide what a transaction costs. Millions of instructions for one second of the sale, which has 5,000 single rows and 730 feeds of 27:

| Work | Single rows | Feeds | Share, % |
|---|---|---|---|
| The writers' own statements | 460 | 950 | 20 |
| The trigger | 570 | 1,750 | 33 |
| The checker's version query | 1,080 | 930 | 28 |
| Cleanup, at 46,000 a row | 230 | 920 | 16 |
| Rounds, estimated | | 250 | 3 |

For a single row, the version query costs more than the write with its trigger, and two thirds of that is starting the executor. In CPU samples it is about 17%. The profile is flat: no C function has 6% by itself.

| Change, in thousands of instructions | Before | After | Of the second |
|---|---|---|---|
| `find_write_version` expands its keys beside the table's row, without a function scan or a subquery: one key | 216 | 191 | 1.8% |
| The same, 26 keys | 1,230 | 1,155 | 0.8% |
| A round skips the listings' query if there is no listing | 152 | 53 | 0.1% |
| So does the check of an idle database, for its whole transaction | 516 | 419 | |

These gains are too small to show in wall time, and do not let an 8-core primary carry scale 1. What was tried or weighed and not kept:

| Attempt | Result |
|---|---|
| No `BEGIN` and `COMMIT` in the runner's transactions | 442 instead of 456 in a real backend. Their 12% of the running backends is the commit itself. |
| A second formula for the version, without `summarize_writes` | 15 less per transaction, for a copy of the logic |
| Three other joins in `summarize_writes` | 4 to 8 less per query; the best costs 2.5 more per key |
| `num_nulls` instead of `concat` around a transaction's settings | 8 less, of a miss's 770 |
| Receipts with the WAL position in place of the version (not built) | It orders one machine's writes without a lookup. But a reader reports a version, so the checker could no longer order another machine's write against its own, which is how it finds a session that reads an older row. |
| Buffering a transaction's keys in a setting (not built) | An estimated 55 instead of 87 per row, but `RESET ALL` would lose the keys. |

What stands in the way is the same as above. Each key's version needs two index descents, 20 of its 35, and each recorded row needs its own `INSERT` until a statement trigger can be trusted to fire.

A bulk `INSERT` into a table in three views runs 299 thousand instructions a row against 46. Index searches and inserts alone are about 140, so no change to the trigger's code reaches 2.5 times.

## The benchmarks under steal time

The benchmarks of d5a8ac6f ran twice on 8 vCPUs, because the first series had 7% to 14% steal time. The manual has the second, and both for listings. Medians of three runs:

| Ratio to the reference | First series | Second |
|---|---|---|
| SQL updates: uniform, Zipf | 0.82, 0.78 | 0.66, 0.79 |
| Bulk `INSERT`, `UPDATE` | 4.8, 3.4 | 4.9, 3.3 |
| One commit | 6.4 (8.5 ms) | 10.5 (4.1 ms) |
| Pipeline: shared, unshared | 1.43, 0.29 | 1.34, 0.21 |
| One's own SQL write | 5.1 | 5.2 |
| One miss | 17.8 (3.8 ms) | 9.8 (1.2 ms) |
| 1,500 partitions | 2.4 (one run) | 4.9 |
| Views: pages at Zipf and uniform; the four edit rates | 7.2, 2.3; 0.50 to 0.76 | 8.1, 2.3; 0.47 to 0.76 |
| Gateway: `GET`, pipeline, `MGET`, HTTP | 0.69, 1.27, 1.04, 1.20 | 0.89, 1.68, 1.02, 1.19 |

The pages' ratios are half of the earlier 14.6 and 4.9, which ran on 32 vCPUs, and one blocking caller takes 1.65 times Jedis's CPU instead of 1.0. No earlier commit ran beside these, so we cannot tell the machine's share from the code's. The trigger is not the cause of the lower update rate: an upsert of one row runs 222 thousand instructions at both 681c5cc5 and d5a8ac6f.

**Wrong guess:** that the miss had regressed from 0.85 ms. With a busy loop of idle priority on each vCPU, which keeps it from halting, a miss took 0.76 ms and the `SELECT` 0.08 ms. So its ten wake-ups set its latency on this host. We then ran other benchmarks with those loops and discarded the results: a plain commit took 4 ms, probably one timer tick, which made the commit's ratio 1.8.

## The write ramp

Three alternating runs of the steps from 27,400 rows a second, at commit b424abe8 on a quiet 32-core machine:

| Rows a second | Primary's cores: plain, fencecache | WAL, MB/s | p99.9 of writes, ms |
|---|---|---|---|
| 27,400 | 2.9-3.3, 6.5-7.3 | 43, 54 | 8-14, 32-42 |
| 37,500 | 4.1-5.2, 9.8-10.8 | 30, 47 | 8-15, 35-55 |
| 43,900 | 4.8-4.9, 11.3-12.8 | 30, 50 | 8-13, 98-122 |
| 60,100 | 6.8-7.5, 15.8-18.0 | 37, 241-249 | 9-16, timeouts |

The control passed the last step, 70,300. With fencecache the last step on time was 37,500 twice and 43,900 once. The earlier ratio of 0.62 had the same 37,500 against a control of 60,100; the runner has since made its writers cheaper and turned `hot_standby_feedback` off.

Two things stand in the way:

- **Probes set the tail.** We first blamed page locks, for which an average of six writers wait at 43,900. But at a twenty-fifth of the rates, edits still had a p99 of 22 to 34 ms, while the server logged two writers' statements above 14 ms in 18 s. A write whose session reads it back includes `observeDatabaseCommits()`, which the control lacks. That probe passes three batchers, each of which waits up to 4, 10 or 20 ms with one, two or three batches pending. By our reading this multiplies a slower round into the tail. Shorter intervals would run more rounds on a primary whose CPU limits the sale, so we did not try them.
- **Checkpoints set the rate.** From 51,400 the additional WAL starts a checkpoint, whose full-page writes raise the WAL to 240 MB/s. The control ends before its first one.

## Thirty minutes

One run of 1,000 rows and 1,300 keys read a second over 100,000 rows, with a standby, six checkpoints and 30 vacuums of the outbox. A transaction with an id and a snapshot was open from minute 8 to 18. None of 2.4 million answers broke a promise.

| Minute | 4 | 8 | 18 | 20 | 30 |
|---|---|---|---|---|---|
| Live outbox rows | 10,200 | 9,900 | 9,500 | 10,200 | 8,700 |
| Outbox with indexes, MB | 12.9 | 13.0 | 102 | 105 | 105 |
| Summaries, MB | 12.2 | 13.7 | 62.7 | 62.7 | 62.7 |
| Live heap of the primary's origin, MB | 37 | 38 | 38 | 37 | 38 |
| Its resident memory, MiB | 444 | 453 | 464 | 465 | 470 |
| Buffers per round | 495 | 494 | 501 | 496 | 496 |
| Buffers per read at the primary | 36 | 35 | 442 | 36 | 36 |
| Cleanup, seconds a minute | 1.4 | 0.9 | 2.0 | 1.2 | 1.1 |

The standby's origin stayed at 13 MB. The files keep their size after the transaction, and their space is reused.
