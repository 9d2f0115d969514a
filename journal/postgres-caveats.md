# Trying the caveats of the PostgreSQL pages

## Problem

The manual stated conditions for PostgreSQL, views and the Spring starter. One of them hid a wrong answer with default settings
([unlisted standbys](postgres-unlisted-standbys.md)), so the others were tried on PostgreSQL 15. "Cluster" below means a script against
a running cluster that compared values and ETags with the database. The table changes were read before, 2 s after and 24 s after.

## Faults

| Caveat or claim | What happened | Change | Test |
|---|---|---|---|
| No copy takes over an unlisted standby's name | Stale reads and acknowledged commits | An ended connection lasts until it is excluded | `UnlistedStandbyIT` |
| A URL always leads to the same server | The same, even after the origin had seen the promotion | The promotion is stored | `PromotionIT` |
| Grant `pg_read_all_stats` before attaching a standby | Reads stopped without it | A new cluster requires it | `InstallerIT` |
| Standbys in cascade are seen | A listed standby behind an unlisted one hid it | Receivers are matched to senders | `UnlistedStandbyIT` |
| `uninstall` and `install` start empty | A running origin never recorded a known standby again | The matcher notices that its records changed | `UnlistedStandbyIT` |
| An ETag of a lost commit matches nothing | After `CREATE DATABASE TEMPLATE` replaced the database of a stopped cluster, the old ETag got 304 and passed `If-Match` | The identity includes the database's OID | `ForkIT` |
| The same, for views | A fork missed prepared transactions, and all writes after the first 12,000 | It reads the whole outbox. With a prepared transaction, it invalidates the views. | `ForkIT` |
| A changed trigger is noticed | One redefined with fewer events, `UPDATE OF` or `WHEN` invalidated once and then missed writes | The table is not served | `PlainSqlIT` |
| Spring: call `recordDatabaseCommit()` outside a transaction | By reading, a plain `JdbcTemplate.update` did not reach the user's session | A proxy around each `DataSource` records it | `StarterIT` |
| Spring: other threads share a session | By reading, neither did a request's `@Async` edit | A `TaskDecorator` passes the session on | `StarterIT` |
| Spring: WebFlux is not supported | By reading, it started and followed no user | It fails to start | `StarterIT` |

For auto-commit writes, counting every POST as a commit was considered. It needs no proxy, but costs each read of a GraphQL API a probe,
and misses a read in the writing request.

## No fault

| Caveat or claim | Outcome | Tried by |
|---|---|---|
| `MERGE`, `COPY`, a changed key, savepoints, `session_replication_role`, `synchronous_commit = off`, a subscription into the table | Current values | Cluster |
| `TRUNCATE`, `VACUUM FULL`, `CLUSTER`; a column added, dropped, renamed, retyped or added again; a move to another schema and back | Current values, no lower version | Cluster |
| The table becomes a partition or a child, or loses a view's index | Current values | Cluster |
| The primary key is later dropped or made deferrable; a trigger inserts a deleted row again | Current values. The guess that collecting the tombstone would lower the version was wrong: the cleanup looks for the row. | Cluster |
| The trigger is dropped or disabled; a swap by rename; a dropped table; later row-level security, `UNLOGGED`, a child table, a `regclass` column or another key type | 503 with the cause | Cluster |
| A value above 1 MiB, an unknown prefix, a write to a view | Rejected | Cluster |
| `product:01` | No such row; a write is rejected | Cluster |
| `--columns` | A write to another column is rejected, and a constraint's error shows no row | Cluster |
| A later column has the name of a view's reference | The field occurs twice, with the reference last | Cluster |
| A later publication `FOR ALL TABLES` | Writes and reads continue | Cluster |
| `pg_restore --clean` under a running cluster, with and without `-1` | Restored values, higher versions | Cluster |
| PgBouncer in transaction mode, with crashes of both servers | Current values | Cluster |
| A former primary is promoted as soon as it has returned | Its write was read after 0.5 s | Cluster |
| A promoted server is discarded with `postgres exclude` | `HISTORYCHANGED` once, then the old primary's values | Cluster |
| An unlisted standby with `wal_receiver_status_interval = 0` | Recorded; reads continue | Cluster |
| `fsync = off` | `postgres check` fails | Cluster |
| A request id across the upgrade from formats 1 and 2 | Applied once, with the same version | `UpgradeIT` |
| Canceled synchronous waits, users' triggers, locked tables, large transactions, swapped columns, a writer endpoint, views' limits | As documented | The module's existing tests |

## What remains

| Case | Why |
|---|---|
| A standby behind an unlisted one is promoted: reads were stale, and commits acknowledged | No listed server has a trace of it. The only defense is to stop reads for every unlisted standby. `status --check` fails while the one in between is unlisted. |
| Not tried, for the same reason: a standby that restores from an archive or streams only while no origin runs; a listed server that is promoted and replaced unobserved | To the primary, these are restored backups. |
| Asynchronous replication loses acknowledged commits at a promotion | That is the database's durability setting, and `postgres check` reports it. Waiting for every candidate would stop commits whenever one lags. |
| `TRUNCATE fencecache.key_version` lowered a version | Changes to the schema's own tables and functions are not detected. |
| An auto-commit `SELECT` of a function that writes; a task of an application with its own `TaskDecorator` | They need `recordDatabaseCommit()`, and otherwise have the five-second bound. |
| `pg_dump --table` contains the trigger | Not tried again. The restore reports an error. |
