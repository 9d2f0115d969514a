# One assumption instead of failover candidates

## The problem

Origins inferred promotions from what the standbys showed, with exclusions and records that had no consensus. Under Patroni that made the cache a cause of outages. The reboot of a standby's host failed every read until an operator acted. A switchback while one standby was down failed the application's own SQL for over 80 s, against 1.2 s on an uncached table. Seven known issues still lost commits or left reads stale. The package had 4,288 lines and no simulation.

## Options

| Option | Result |
|---|---|
| Repair the records | A primary cannot tell a stopped standby from one promoted behind a partition. Any rule without an assumption stops reads with the standby. |
| Each probe is a synchronous commit | Reads stop with the quorum. It still passes on a replaced primary that keeps another standby, or whose setting was emptied. The model gave no deployment that it alone makes safe. |
| A lease among the origins | A consensus service on which the application's writes depend. It protects no commit. |
| **At most one server accepts changes; the operator says who ensures it** | Chosen. `model/failover.pml` needs nothing else for probes. |

## Durability

A commit keeps its own synchronous wait, although a later barrier would cover it. With a local commit, SQL and cache readers would see a write that a lossless failover then loses.

The commit's wait is not enough. Its round is later in the WAL, and a receipt whose round is lost fails the writer's session (`RECEIPT_PRECEDES_BARRIER`). The round cannot wait itself, because it holds the log's lock and probes need it. So a separate transaction waits after it. That one calls `setval`, which writes WAL and locks no row. An `UPDATE` would queue a second origin behind it, and `pg_logical_emit_message` reaches logical subscribers.

A wait can end in three ways without a confirmation: a cancellation, an emptied setting, and a setting that is emptied and set again. The first guess checked only the warning and the setting, and `FLUSH_NOT_CHECKED` shows the third case. The barrier now also reads the senders' flush positions.

## Rounds that only the primary has

Every answer used to have the last round as its `validFrom`. While replication was cut, each miss thus gave its session a floor that the successor lacked.

| Option | Result |
|---|---|
| Hand out only replicated positions | Probes stop with the standby. |
| Declare a failover lossless, and keep all sessions | A session that read a local or canceled commit would go backward without an error (`STALLED_READ_LOWERED`). |
| Count writes in the position, so that the successor can compare | A lost local write and a surviving write that was still waiting give equal counts. |
| Let other origins copy the last batches to the successor | It reuses transaction ids and write numbers, so a new write can pass for a lost one. |
| **Lower `validFrom` to a replicated position; a key written since waits up to 50 ms** | Chosen. |

One case remains. Replication stalls, a session reads a key of an unreplicated round, and the failover keeps that write but not its round. The session fails although it saw nothing that was lost. The old primary cannot know whether a visible write is replicated, and the successor cannot know what the lost round held. A failure is the safe side. The same holds for a session that starts or synchronizes from a probe of such a round.

## Two writable servers

The first draft served the later timeline. That loses the commits of a reverted failover when the abandoned server restarts. Refusing both always would stop a manual failover whose old primary comes back. So both are refused, unless an operator has confirmed the later one since it started.

A purely stateless check returned to the old primary when its successor restarted. An origin therefore remembers, in memory, the servers that it has seen replaced by one that accepted writes. [Terms](postgres-terms.md) have since replaced that record.

## Event triggers

They blocked DDL and a partition's `TRUNCATE` on an unconfirmed server, but only after a superuser's installation, and never `COMMIT PREPARED`. They ran in every role's DDL and broke an ordinary role's restore. Without automatic confirmation, `manual` guards against mistakes only, so they went.

## A round behind a waiting commit

A commit held one shared lock from its last check until it ended, and a round took that lock exclusively to raise any table's versions. A commit that waited for a lost standby, beside a `TRUNCATE` of another table with `synchronous_commit = local`, thus failed every round and every read for 10 s.

| Option | Result |
|---|---|
| Commit locally, and leave the wait to the barrier | SQL readers would see writes that a lossless failover loses. |
| No lock; the origin recomputes a receipt's version after a raise | A condition could be checked under one offset and committed under another. |
| A lock per table | It leaves a bulk write or an enum's change on the commit's own table. |
| **That, and a round that waits 100 ms, invalidates, and raises later** | Chosen. A row of `bulk_write` keeps the table from being served in between, as it does before any raise. |
