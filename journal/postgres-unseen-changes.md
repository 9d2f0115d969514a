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

**What remains:** a `REPEATABLE READ` writer cannot see an object that another session created after its snapshot, and SQL has no way to list triggers with a newer one. The owner can also set `fencecache.is_own_write` and delete any row. So the guards detect mistakes, and the proof assumes that nobody changes the schema.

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
