# Changes that no round sees

A round compares the catalog about five times a second, and not at all while no origin runs. Three kinds of change fit between two rounds.

## A rule or trigger on our own tables

`CREATE TRIGGER` updates `pg_class` only if `relhastriggers` was off, and our guards keep it on. So a trigger that is dropped again leaves no trace, and only the writer can notice it.

| Option | Result |
|---|---|
| An outbox without triggers, so that a new one rewrites its `pg_class` row | Loses the guard against `DELETE`, a likelier mistake. The flag also stays on after the first trigger. |
| Revoke `TRIGGER` from the owner | Binds no superuser, and no rule. |
| Compare each inserted row with `RETURNING` | Exact, but work for every row, and `ON CONFLICT DO NOTHING` looks like a discarded row. Not built. |
| **Check when the trigger function is planned** | The function's `RETURN NULL` became an expression that is folded to NULL, so a row costs nothing more. |

The check follows the inserts. Before them it would miss an object whose lock the insert waits for.

**The test found a second bug.** An insert that `DO INSTEAD NOTHING` has rewritten is an empty list of queries, which depends on no table. Its plan outlived the rule, so that session lost every later record, even if a round had seen the rule. The check now discards the session's plans. The same rule on `batch` let probes succeed at an old position, and now fails the round.

### Writers with an older snapshot

Above `READ COMMITTED`, that check could not see an object that another session had created after the writer's snapshot. We first concluded that SQL cannot list triggers with a newer snapshot, and widened assumption A3 to "no program changes the schema". That was no fix, and the conclusion was wrong.

| Option | Verdict |
|---|---|
| Compare each inserted row with `RETURNING`, above `READ COMMITTED` only | Needs a second form of every insert, and a test of the isolation level for each row. A view's duplicate key looks like a discarded row. |
| Read the inserted rows again | Takes predicate locks on the outbox, so serializable writers would abort each other. |
| `EXPLAIN ANALYZE` of a trial insert | Omits a trigger whose `WHEN` clause rejects the trial row. |
| An event trigger | Needs a superuser. |
| **Run the same catalog query inside a foreign key's cascade** | Chosen. A cascade must find rows that are newer than the transaction's snapshot, so PostgreSQL runs it in the latest one, and a `STABLE` statement trigger inherits that. |

It runs only when the trigger function is planned, so a row costs what it did. These are thousands of instructions with the user's statement, from single callgrind runs:

| | `READ COMMITTED`, before | After | `REPEATABLE READ`, before | After |
|---|---|---|---|---|
| Update of a table's row | 204.6 | 204.7 | 204.1 | 204.0 |
| Insert into a table with three views | 397.8 | 397.7 | 396.9 | 397.3 |
| Update after `DISCARD PLANS` | 3,690 | 3,789 | 3,688 | 4,273 |

With `session_replication_role = replica` no cascade runs. Such a writer above `READ COMMITTED` assumes the worst, and each of its transactions invalidates the table.

### Our own transactions

Restoring A3 raised the question who else writes those tables. A trigger between two rounds could also discard a step's entries or pages, the cleanup's summaries, or change a commit's request id. Each now ends with the same planned check and aborts. A round must go on beside such an object, to report it, so it compares the schema's digest again after its writes. That applies only to rounds that found a change.

A3 is again that of 2121c4d. A program that sets `fencecache.is_own_write` declares itself a node, and nodes do not lie.

## A migration that a permit's own trigger hides

After a trigger's `TRUNCATE` the fingerprint differs anyway, so the commit took every difference for its own. A temporary table was enough, because any write to the catalog made it do so. The test blocks the trigger behind the migration's lock, which a check at the commit's start would miss.

The `BEFORE TRUNCATE` trigger runs between the lock and the change, and verifies the fingerprint there. Other DDL has no such moment. A second attempt could lock and verify the tables first, at the price of running the triggers twice and passing the tables through the origin. Such a write was already superseded by any later edit of the table, so it now fails with an error that says why.

## `relhastriggers` beside a `GRANT`

Every new version of a table's `pg_class` row invalidates the table, which 2121c4d did not do. No design keeps that safety for free. Take two histories between the same two rounds:

1. `GRANT`.
2. The flag is turned off, a row is deleted, the flag is turned on, `GRANT`.

They leave the same catalog and the same outbox, since no code of ours ran in either. Only the table's rows differ, and reading those takes longer than the staleness bound. The other evidence fails as follows.

| Evidence | Why not |
|---|---|
| The new row's `cmin` | It says nothing about earlier transactions. |
| The old row's `xmax`, through a snapshot that the origin keeps open | Proves a migration of one update only, and needs a transaction that is always open on the primary. |
| The update chain, through `currtid2` | Pruning removes it, and a reused line pointer then proves the wrong thing. |
| `pg_stat` counters | They arrive with any delay. |
| An event trigger | Needs a superuser, and keeps other roles from restoring a dump. |
| A check constraint or index predicate that is evaluated without triggers | `DELETE` evaluates neither. |

So only the operator knows. `confirm_migration` had to end each migration, which a framework's migrations do not do. `trust_catalog()` replaces it with one statement per installation. The default stays safe.

Against 2121c4d this is safer, and costs only a flush. That release missed history 2 and served the deleted row, and invalidated nothing for history 1. Now both invalidate the table once, which can raise its misses and never makes an answer wrong. With `trust_catalog()`, both behave as in 2121c4d.
