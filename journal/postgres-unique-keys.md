# Rows that return under a new primary key

## The problem

SQL deletes a row. A write with an earlier permit then arrives, and its trigger inserts that row again with a new `serial` id. No table key or [edit key](postgres-edit-keys.md) is common to the two writes.

## Options

| Option | Result |
|---|---|
| An edit key for the key of each view that shows one row | Built first, and deleted. It missed lists, installed tables and joins, and cost every insert an outbox row. |
| An insert conflicts with each later delete in its list | Sound for views, but a trigger that appends history would be superseded whenever old history is pruned. An installed table has no list. |
| The same, if the rows are equal apart from defaults | Still supersedes an append of equal history, and misses a restored row that has the write's new values. |
| Store deleted rows, and compare them at the commit | Copies every deleted row. Updates would need the list of indexes anyway. |
| Edit keys for the indexes that `install` finds | Misses the index of the next migration. |
| The same for the indexes that exist when the trigger is planned | Chosen. |

Only a release is recorded as an edit, and only a claim is compared. So SQL's inserts add no row, and a key that many rows share never makes appends supersede each other.

The trigger cannot name a column that is newer than its function, so `record_unique_keys` runs a generated query per row. That makes a delete five times as costly, so the function also has the expressions for the plain indexes that `install` found. Both compute the same hash.

An index's expression runs with the installer's rights here, and with the writer's in PostgreSQL. So it is evaluated only if it uses no user's function or domain, and no object that another role could replace. Hashing the columns that it reads would miss `'A'` and `'a'` under a function like `lower`. It is left out instead, which can cost a retry.

A row that the write names is compared only by its key. Its caller chose a new key, so it is a new row.

## What remains

Without a unique index, **only the primary key identifies a row**. Take a table `tag (id serial, product_id, name)`, a later delete of one tag, and three triggers:

1. One appends a tag. On time it would have added a second row, and the delete would have removed the first. The late write leaves the same rows, so it must commit.
2. One inserts the tag unless it exists.
3. One deletes the product's tags and inserts them again.

The last two restore the tag. If it was the only one, all three make the same single insert, and differ only in what they read. PostgreSQL reports no reads to a trigger, so any rule either refuses the first or accepts the others. The second is also unsafe between two concurrent SQL transactions, for which the remedy is the same index. `test_postgres_permits.py` has it as an expected failure.

A permit ends when the table's unique indexes [change](bugs/postgres-index-change-hid-released-keys.md). Only an index that is created and dropped between two rounds goes unnoticed. It existed neither at the permit's draw nor at the write.

## Cost

Backend CPU time in µs per row, before and after, for 2,000 one-row transactions in a loop. PostgreSQL 15 without an origin, the best of 16 runs, and a load average above 100 on 32 cores.

| The table | Insert | Update of another column | Delete | Delete, in one statement |
|---|---|---|---|---|
| Installed, with only a primary key | 36, 37 | 29, 30 | 23, 24 | 11, 11 |
| With a plain unique index | 37, 46 | 30, 32 | 23, 55 | 11, 31 |
| With one on `lower(email)` | 39, 44 | 30, 32 | 23, 144 | 11, 83 |
| With one that is newer than `install` | 37, 40 | 30, 63 | 23, 116 | 11, 76 |
| In a list, with only a primary key | 47, 49 | 53, 57 | 47, 50 | 26, 27 |
| In a list, with a plain unique index | 49, 59 | 56, 66 | 48, 61 | 26, 38 |

- A partial index takes the same path as one on an expression. A renamed column costs as much as a new index.
- A connection's first write to a table took 9 ms. It now takes 12 to 13 ms with only a primary key, 15 to 19 ms with a plain index, and 16 to 23 ms with an expression.
- The cost to a commit through the cache was not measured.
