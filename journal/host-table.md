# A near cache that the processes of a host share

Modelled in `model/host_table.pml`, and not built, because its upper bound is small.

## Problem

Each JVM of a host keeps its own near cache and its own feed. One table in a mapped file would hold more keys in the same memory, but its readers cannot take a lock that a dead writer might hold.

## Design

The writer appends immutable records to a ring. A reader loads the slot's position, then the index cell, then copies the record, and last checks that the ring has not overtaken it. A failed check is a miss.

The model has a mutant for each order that matters:

| Mistake | Effect |
|---|---|
| The position is loaded after the record | A stale answer |
| The writer publishes a position before its fences | A stale answer |
| No check after the copy | A torn value |
| The writer overwrites a record before it raises the ring's counter | A torn value |

The model assumes sequential consistency, so the code needs acquire and release fences at each of these steps. It has no histories or hash collisions.

## Upper bound

Four JVMs that each have the whole host's near-cache memory get every hit that a shared table could give them. One host's share of the sale (16,000 reads and 1,000 writes a second) on 300,000 rows and four nodes, with TLS and a patched `MemoryBudget`. One run each, with 4% to 22% steal time:

| Clients | Near cache, share of the table | Local keys | Client + node µs per key |
|---|---|---|---|
| 4 | 0.6% each | 57% | 102 + 52 |
| 4 | 2.4% each, like a shared table | 66% | 96 + 50 |
| 1 | 2.4% | 69% | 34 + 35 |

The larger cache saves 5%, which is within the noise. Three runs at 2121c4d agree: from 56% to 72% local keys, 146 µs became 141. The third row shows where the cost is: in four event loops with their sparse connections, timers and compilers. A host table keeps all of those, and adds a fifth process.

The runs have a twenty-fifth of the cluster's writes, so they understate what one feed per host would save. Reconsider the table if the feed's bytes, or packets between machines, become the limit.
