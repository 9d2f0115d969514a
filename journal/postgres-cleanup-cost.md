# The cleanup and the rounds at the sale's real rates

## Problem

The [budget of one second](postgres-write-cost.md#the-budget-of-one-second) gave the cleanup 1,120 million instructions and the rounds 250. Both were too low:

- The cleanup was counted on pages that had never been updated. In service, PostgreSQL prunes a page of `write_summary` before nearly every update.
- Rounds were estimated at 50 a second, the rate of a saturated primary. A run at scale 0.5 on an idle machine had 310, because writers that read their edits back probe. A chunk of the cleanup had at most 16 batches, so it had 1,300 rows instead of 10,000.

## Counts

Callgrind in real backends of PostgreSQL 15.18, with prepared statements. The table has 3 million keys, and over 90% have a summary. The count follows 25 s of the sale's writes: 5,000 Zipf edits and 20,000 uniform rows a second. It omits vacuum (1,300 a row), folds, the list of WAL senders, cache misses and the kernel.

| Millions of instructions for one second | Trigger | Cleanup | Rounds | Sum |
|---|---|---|---|---|
| ea6ee852, 300 rounds | 2,330 | 1,580 | 1,050 | 4,960 |
| After the bug fixes (67b1c91e), 300 rounds | 2,390 | 1,620 | 1,130 | 5,140 |
| With larger chunks and the [cheaper trigger](postgres-statement-triggers.md), 300 rounds | 2,200 | 1,370 | 1,130 | 4,700 |
| The same at 125 rounds, the limit for probes at this write rate | 2,200 | 1,370 | 560 | 4,120 |

The last row is computed from a round's count and the limit. The target of 2,300 is missed.

The bug fixes added 2% to the cleanup and 7% to a round, which takes 3.3 million instead of 3.1. Nothing in that was needless. `advance_listing_snapshots` runs only with a listing.

## Larger chunks

A page is pruned when it has less free space than its fill factor reserves, and inserts fill it exactly that far. So each transaction that finds an earlier update there prunes all of its 86 rows, for about 20,000 instructions. One transaction prunes a page once, however many of its rows it updates.

| Thousands of instructions a row | 16 batches | Up to 80,000 rows | The whole interval, 125,000 rows |
|---|---|---|---|
| 3 million keys | 64.8 | 54.7 | 49.4 |
| Of that, pruning | 18.9 | | 5.7 |
| A tenth of the rate on 40,000 keys | 66.4 | | 40.4 |
| The same on 10,000 keys | 69.0 | | 32.9 |

In the last two rows the fixed cost of the small chunks counts ten times. CPU time fell from 12.5-15.8 to 11.7-12.4 µs a row for whole intervals, in three intervals each on a busy machine.

A long transaction delays folds, the installer and the pruning of users' tables. `CleanupPageSize` therefore aims at 1 s, which is about 80,000 rows at that speed. A read of a listing that is behind locks its summary with a timeout of 500 ms, so pages stay at 10,000 rows meanwhile.

A chunk that splits a batch cannot raise `folded_number`, and reads on standbys would then visit dead rows. A full chunk therefore ends at an earlier batch. Versions are computed as before, and the models already allow any set of rows in a chunk.

**A mistake:** the first rule took the last batch that preceded the start of the page's last transaction. A long bulk transaction precedes them all, so each chunk had one batch and listed 160,000 rows to find it. The chunk now ends before that transaction's commit (`CleanupChunkIT`).

## Why a row is still updated for each written key

A version must rise with each write of its key, and at no other time, because a conditional write would otherwise fail without a competitor. A permit also needs each key's last edit for ten minutes. So some state changes per written key. These designs move that state, and only the last was built here:

| Design | Why not |
|---|---|
| One version for a bucket or range of keys | A write changes its neighbours' versions. |
| The row's `xmin`, with a summary only where ids commit out of order | It has 32 bits, changes with uncached columns, and gives a deleted row no edit number. |
| Sorted runs of keys in arrays, merged later | The sale reads about as many keys from the database as it writes. Searching twelve runs would double a key's 97,000. |
| Arrays of 128 keys, updated in place | About 25,000 a row, but four times the summary's WAL, and a rewrite of reads, permits and collection. |
| Keep a key's last outbox row, and delete the earlier ones in a sweep | About 14,000 a row. The count is lost, so the version would be a WAL position, which a restore lowers. Writers would insert into an index of all keys, and twice the pages would be dirty. |
| Update the summary in the trigger | It needs a [statement trigger](postgres-statement-triggers.md), and the same probe, prune and update run under the writer's locks. |
| Rows that shrink at their first update, which leaves room between prunes | Vacuum offers that room to new keys. |
| A count instead of the array of numbers (built as a bound; wrong for folded keys) | 46.6 against 48.0 |

What remains of the 49,400 is flat: 13,000 to find the summary, 5,700 to prune, about 11,000 to list and delete the outbox row, 7,000 to sort and group, and 12,000 for `MERGE` and its update.

## Fewer rounds

Half of a round is the two catalog digests: 252 functions, 138 columns and eleven scans of our own schema, and the cached tables. Cheaper scans could save an estimated 7%. Checking less often would let a probe miss a replaced trigger function. So the rate is the only large factor.

`ProbeThrottle` starts probes 1 ms apart for each 2,500 written keys a second, from 5,000 keys and up to 8 ms. A fixed interval would also slow callers of an idle database, and the origin cannot tell whether they wait for each reply, since their probes arrive in batches. Commits and reads start rounds as before.

The only machine had a load average of 60 to 140 on 32 cores, where rounds are slow and few anyway. Without the limit, then with it:

| Runs | Rounds a second | Primary's cores | Write with its probe, ms: median; p99 |
|---|---|---|---|
| 12,500 writes a second, one after the other | 233, 176 | 2.79, 2.72 | 4.1, 4.7; 39, 38 |
| 1,250 probing writes a second and an interval of 8 ms, side by side | 147, 120 | 1.41, 1.36 | 26, 34; 578, 541 |
| The same | 90, 96 | 1.16, 1.14 | 40, 43; 836, 786 |
| The same | 140, 123 | 1.34, 1.26 | 27, 34; 81, 82 |

In the first row only a quarter of the edits probe. Side by side, the shares of reads on time were within two points of each other. Ten more runs, one after the other, are inconclusive. At 23,000 writes a second, two with the limit had 57% and 63% of reads on time, against 90% and 93% without. But the generator's own p99 lateness was 18 to 23 ms in those and 5 to 6 in the others, and a third with the limit had 87% at 5 ms. A saturated primary gains nothing from it. The fall from 310 rounds on an idle machine is not measured here.

## WAL

`pg_waldump --stats` by relation, for the 60 s of the sale that follow a checkpoint and one vacuum of the outbox, with 3 million keys:

| Relation | Records a row: ea6ee852, now | Their bytes a row | Full-page images, MB |
|---|---|---|---|
| `outbox` | 2.03, 2.03 | 160, 160 | 18, 18 |
| `outbox_keys` | 1.02, 1.02 | 114, 122 | 12, 13 |
| `outbox_order` | 1.02, 1.02 | 78, 78 | 7, 7 |
| `write_summary` | 1.89, 1.34 | 146, 114 | 210, 210 |
| Its index | 0.06, 0.06 | 6, 6 | 78, 78 |
| Sum, with `batch` | 6.05, 5.50 | 507, 483 | 325, 326 |

Nearly all updates of the summaries are HOT. `outbox_keys` grew by its column `is_view`.

The user's table had its rows of 1 KB in a run at a tenth of the size and rate. There our tables wrote 9% of the full-page images, 74% of the records and 22% of all WAL bytes. So the slowdown after a checkpoint is mostly the user's own pages, while our records bring the next checkpoint closer.

The images were not reduced. Every page of the summaries is written within about 20 s of a checkpoint, in any order. Rows without the two numbers that usually equal `write_number` would save an estimated 45 MB, which is 1% of that minute's WAL. A higher fill factor saves none, because an image omits the free space.
