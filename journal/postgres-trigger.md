# The cost of the PostgreSQL trigger

## Problem

The first trigger took about 40% of single-row write throughput, and a first `UPDATE` of 1 million rows took 32 s instead of 4 s.
A profile was flat, with no PostgreSQL function above 3%. So we timed variants instead.

## Variants

PostgreSQL 15, in microseconds per row, on a busy machine. "Single" is a server-side loop of one-row transactions (median of four
runs). "First" is one `UPDATE` of 50,000 rows that have no version yet (one run).

| Trigger | Single | First |
|---|---|---|
| None | 27 | 4 |
| Compares the columns and records nothing, with no `SET` clause or exception block | 31 | 5 |
| First design: a call that updates the version, or else inserts it, and then inserts the outbox row | 76 | 27 |
| The same statements inline | 75 | 35 |
| Update and outbox insert in one statement | 67 | 39 |
| Upsert and outbox insert in one statement | 69 | 23 |
| **That, without `SET search_path`** | 57 | 19 |
| A statement trigger with transition tables | 70 | 13 |
| Only an outbox row, indexed by key | 48 | 16 |

Inlining alone was a wrong guess. Dropping `SET search_path` means that every name in the function must be qualified, since it runs
with its owner's rights. `PlainSqlIT` writes with a search path that shadows the built-in functions and operators.

A statement trigger is slower for single rows, and does not fire for writes made directly to a partition or by logical replication.

The outbox-only variant is the cheapest for the writer, but was not built beyond the trigger. The origin would have to fold the rows
into versions later, so the work only moves. Every read would also search the outbox, and writes to an absent row would have no lock
to order them.

## Bulk writes

The limit has since [risen to 3 million keys](postgres-table-isolation.md).

A batch of over 50,000 writes invalidated every key, so recording the rest was wasted. The trigger stops there and leaves a marker
that changes the table's fingerprint, which reuses the handling of `TRUNCATE`. It counts its transaction's rows only at every 4,099th
write number. A counter in the `WHEN` clause would avoid the remaining calls too, but would also count updates of uncached columns.

A review found that a bulk delete and reload left tombstones beside live rows, which blocked the collection of later ones.
`CleanupIT` has that case.

## Result

Medians of alternating runs on one server with 6 cores and 1 million rows, with no cluster running.

| | No trigger | Before | After |
|---|---|---|---|
| One-row commits a second, 32 clients (5 runs) | 18,781 | 11,220 | 12,793 |
| Five-row commits a second (5 runs) | 18,169 | 6,404 | 7,212 |
| First `UPDATE` of every row (3 runs) | 4.2 s | 31.9 s | 10.4 s |

The new trigger was faster in nine of the ten pairs. It still writes two indexed rows for each of the user's, which bounds the gain.

## An unlogged outbox

Standbys never read the outbox, and a crash or promotion starts a new history, so it seemed not to need WAL. Commits a second with
32 clients and 300,000 rows, as medians of four alternating runs of 3 s on 6 cores of a busy machine:

| Trigger | One row | Five rows |
|---|---|---|
| None | 21,579 | 17,290 |
| Returns at once | 21,089 | 15,327 |
| **The current one** | 11,928 | 6,997 |
| With an unlogged outbox | 12,302 | 8,210 |
| With no outbox row at all, as a bound | 13,979 | 8,616 |

The unlogged table gains 3% and 17%, and was rejected as unsafe. A prepared transaction survives a crash and its outbox rows would not, so
its later `COMMIT PREPARED` would invalidate nothing. The last row shows that most of the cost is the version's upsert, which no
change to the outbox removes. Avoiding that needs a column in the user's table or a replication slot.

## Keeping lastval()

An application that inserts an order, updates a cached table and then calls `lastval()` got our write number. Updates could not simply take the odd
number after the last draw, because two updates between draws would have one version.

| Option | Result |
|---|---|
| `setval`, which leaves `lastval()` alone | Not built. It can move the sequence backwards under a concurrent draw. |
| A wide gap between draws, counted per row | Not built. Any gap fills while no cluster runs. |
| **Count on from the row's number, and let the round advance the sequence** | Chosen. A partial index finds the highest such number. |

A one-row transaction took 59 and 61 microseconds in two series, against 59 and 52 before, on a busy machine.
