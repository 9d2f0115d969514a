# A near cache that the processes of a host share

Modelled in `model/host_table.pml`; not built yet.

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
