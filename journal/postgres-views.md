# Versions and triggers for views

## Problem

A view's key is written by many transactions at once: every rank change in a category writes its listing. The trigger of a table
upserts the key's version row, which orders the writes. On a shared key that lock would serialize the sellers and add deadlocks.
Without it, writes commit in another order than their numbers, so the highest number no longer identifies a value.

## Options

| Option | Result |
|---|---|
| The round assigns a version to each key of its batch | Not built. A million keys would be upserted while probes wait. A read that sees only some of a batch's writes has no version, and on a hot listing a retry may never find a quiet moment. |
| A counter per hash bucket | Not built. It is bounded, but a key's version rises with no invalidation, so a session sees versions go back between two copies. |
| A counter per key | It restarts when the key's row is collected. |
| **The highest write number plus the number of writes** | A function of the set of visible writes that rises in any order of commits. Both parts can be summed into one row when the outbox is truncated. Chosen. |

The price is an index of the outbox by key, and a read that visits the key's last 5 to 10 s of transactions. The index is unique on
key and transaction, so a transaction that edits a million rows of one category adds one row for its listing.

## Collecting the versions of absent keys

The first design advanced the sequence past the version, waited for all older transactions, and deleted the row. It was wrong: if the
key is inserted between the delete's snapshot and its commit, a reader adds the old count, and a later reader does not. No
normalization of the row is neutral for the same reason. A reader now refuses a present key whose row is marked, removes the mark and reads
again. `model/view_versions.pml` has this as `MARKED_KEY_SERVED`; with six writes its search has 34 million states and no violation.

## The trigger's cost

A server-side loop of two-row transactions on PostgreSQL 15, on a busy machine. Microseconds per transaction, as the least and the
median of 25 alternating runs of 4,000.

| Trigger | Least | Median |
|---|---|---|
| Returns at once | 39 | 58 |
| Computes the keys and inserts nothing | 58 | 87 |
| **The chosen one** | 80 | 108 |
| Without `ON CONFLICT` | 81 | 111 |
| Without the index by key | 78 | 100 |
| Without the checks for a bulk write | 75 | 100 |
| Without the exception block | 77 | 97 |

We expected `ON CONFLICT` to be the expensive part, and it is free. No other part is worth more than a tenth, and each has a job.

With 32 connections, samples of `pg_stat_activity` showed about three times as many backends running an `UPDATE` as without the trigger, and no lock
among the main waits. So we tried to save CPU time. Medians of nine alternating runs of 5,000 transactions, on a busy machine:

| Trigger | Microseconds |
|---|---|
| None | 32 |
| Only one insert of a key, as a bound | 64 |
| Before the check of column numbers and the index `outbox_high_numbers` | 79 |
| **The current one** | 88 |
| One `INSERT ... SELECT` for all keys of a row | 93 |
| Computes a view's keys in a separate statement, only if its columns changed | 93 |

Single runs differed from these by up to a third. Neither variant was kept.

## Found on the way

- `nextval` in the trigger replaced the session's `lastval()`, from which some drivers take the id of an inserted row. Nothing can restore it.
  The sequence now counts in twos, and inserts and views take the odd number after its last value, which needs no draw.
- In dynamic SQL, `($1)."rank"` is a call of `rank()` once the column is renamed. The user's `UPDATE` failed, and a column named `count`
  would have hidden the write. The fallback now checks the names in a `FROM` clause first.
- A cast to `text` runs a function that the table's owner can define, with the installer's rights. Keys now go through `concat`, which
  calls only the type's output function.

## Pagila

We installed the suggested views of `film` and `customer` unchanged, after adding the three indexes that `suggest` named: on
PostgreSQL 15 with Pagila's commit a8bdd3e, and on 18.6 with 5319fe9 less its `vector` table. A script that built the expected values from the
rows compared 12,336 and 12,364 HTTP reads, in four passes with 181 SQL writes between them. Those included cascading key changes, rows moved
between partitions and a renamed enum label. None differed. The first attempt found three faults in `suggest`: it listed a virtual column,
missed foreign keys that are declared on partitions, and proposed a list of whole pages that exceeded 1,000 keys.
