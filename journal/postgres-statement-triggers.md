# Recording a statement's rows at once

## Problem

For one second of the sale the row trigger ran 2,400 million instructions, nearly two thirds of the product's write cost. Of a row's 89 thousand, 9 are the call and about 30 are the heap row and its index entries. Most of the rest starts and ends an `INSERT`, which only a batch can share.

Counts are thousands of instructions per transaction under callgrind, on PostgreSQL 15.18, less the same statement without a trigger. Rows have 1 KB and the outbox 143,000 rows. Repeated counts agree within 2%. A second has 5,000 upserts of one row and 730 of 27.

| Design | One row | 27 rows | One second, millions |
|---|---|---|---|
| The row trigger of ea6ee852 | 123 | 2,378 | 2,350 |
| After the following bug fixes | 125 | 2,431 | 2,400 |
| **A shorter row trigger** | 115 | 2,315 | 2,270 |
| **That, without deduplication in the outbox's indexes** | 114 | 2,281 | 2,240 |
| A row trigger that buffers keys in a setting | 154 | 1,719 | 2,020 |
| A statement trigger for updates | 142 | 1,102 | 1,510 |

The last two are in commit abe04e6f, which the next one reverts. Neither has all the guards.

## The statement trigger

The prototype keeps a row trigger for updates, whose `WHEN` condition decides once per statement. It is true for logical replication, for a table with a parent or child, and on a release with incomplete transition tables, so it also holds after a failover to an older server. On 15.8, 16.9 and 18.6 it recorded every row of 19 kinds of statement, among them `WITH ... UPDATE ... MERGE`.

PostgreSQL's history has these fixes to transition tables since release 15:

| Bug | Fixed in | Effect here |
|---|---|---|
| `MERGE` beside another write of the table in `WITH` omits its rows | 15.16, 16.12, 17.8, 18.2 | A lost write |
| A statement trigger with a transition table prevents `ATTACH PARTITION` and `INHERIT` | 15.14, 16.10, 17.6 | Those migrations fail on earlier releases |
| `MERGE` into a partitioned table captures the wrong row | 15.20, 16.16, 17.12, 18.7 | None, since such tables keep the row trigger |
| `MERGE` that moves a row between partitions omits it | No release yet | The same |

**Wrong guess:** that a list of releases and a test of the catalog could prove that the trigger fires. The executor queues a statement trigger only after it has looked for one more row and found none. `SPI_execute` with a row limit stops before that if the statement has `RETURNING`. A C function that ran a one-row `UPDATE ... RETURNING` with the limit 1 committed the update, fired the row trigger and fired no statement trigger, on 15.8, 16.9 and 18.6. PL/Python's `plpy.execute(query, 1)`, PL/Perl and PL/Tcl pass their limits to the same function; we did not run them.

The condition could exclude every nested statement, by reading its own error context. That was not built, because two costs remain:

- Transition tables hold both versions of every row, whatever the condition says. An update of 100,000 rows of 330 bytes wrote 65 MB of temporary files, against none. A backfill would need twice its table's size in free space.
- Most applications write single rows. With the user's statement, an update costs 252 against the shorter row trigger's 226. An upsert that inserts costs 472 against 304, since it also fires the trigger for updates.

The gain would be 730 million instructions a second, a tenth of the primary's write budget.

## Buffering in the row trigger

This needs neither a statement trigger nor transition tables. A `WHEN` condition runs when a row's event is queued, so it can note the last row, whose event then inserts all keys. But PostgreSQL parses the condition again for each statement, and each row still pays for its call and for three accesses to settings. It saves a tenth of the trigger's second and makes a single row a third dearer. `RESET ALL` in a user's trigger would also lose keys.

A log row per statement, with the summary updated in the trigger, needs one of these two designs first. It was not attempted.

## The shorter row trigger

It changes only tables that no view reads.

- Keys are compared with their type's `=` instead of as two records. After a change of the type, `=` can equate 1 and 1.0. So a test of the type, which is constant in the plan, precedes it (`KeyChangeIT`). That also keeps `=` from running a user's cast, although we found no type for which it would.
- The write id selects the rows that check the size limits, in place of the clock. The general path keeps the clock: its rows need not write WAL, so a whole statement could have one id.
- An unpartitioned table's plan omits the test for partitions.
- A delete takes the update's path, and an insert skips it.

| Statement | One row, before | After | 27 rows, before | After |
|---|---|---|---|---|
| `UPDATE` | 124 | 116 | 2,413 | 2,291 |
| Upsert of existing rows | 125 | 115 | 2,431 | 2,315 |
| `INSERT` | 214 | 194 | 3,986 | 3,819 |
| `DELETE` | 161 | 111 | 2,681 | 2,243 |

No two outbox rows have equal index entries, so the deduplication pass before each page split found nothing. Turning it off saves 1.2 a row.

The backend's CPU time cannot show gains of this size on a shared machine. These are µs per row of 330 bytes, as medians of three alternating runs. The two columns for a view run the same code, and show the noise.

| Statement | Rows | No trigger | Before | After | Statement trigger | View, before | View, after |
|---|---|---|---|---|---|---|---|
| `UPDATE` | 1 | 14 | 43 | 38 | 39 | 68 | 52 |
| | 27 | 6 | 18 | 20 | 11 | 44 | 41 |
| | 100,000 | 4 | 16 | 15 | 12 | 38 | 33 |
| Upsert | 1 | 14 | 47 | 31 | 31 | 70 | 53 |
| | 27 | 7 | 29 | 20 | 14 | 38 | 40 |
| | 100,000 | 11 | 21 | 21 | 16 | 41 | 37 |
| `INSERT` | 1 | 13 | 58 | 44 | 41 | 61 | 67 |
| | 27 | 3 | 29 | 21 | 28 | 34 | 44 |
| | 100,000 | 2 | 24 | 22 | 22 | 43 | 31 |
| `DELETE` | 1 | 10 | 43 | 23 | 30 | 52 | 56 |
| | 27 | 1 | 21 | 12 | 14 | 30 | 31 |
| | 100,000 | 1 | 14 | 16 | 15 | 30 | 33 |

## What stands in the way

Each row needs its own `INSERT`, of about 67 thousand instructions. These would shorten the trigger further:

| Change | Millions a second | Why not |
|---|---|---|
| No index for view keys until a view is installed | 120 | The first view's installation would wait for, and then block, the writers of every cached table. |
| No exception block, behind a separate test of the table | 80 | A rename between the test and the key's expression would fail the user's write. |
| Building the outbox row in a variable | None | One row costs 10 more. |

With the first two, the trigger would still run about 2,040 million.
