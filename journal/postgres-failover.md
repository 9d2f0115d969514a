# An old PostgreSQL primary that keeps answering

## Problem

After a standby is promoted, the old primary does not know it. Its origin would keep answering probes while writes
go to the new one, and readers would be stale without limit. None of the rejected options below was built.

| Option | Why not |
|---|---|
| Require the operator to fence the old primary first | Nothing can verify it, and the failure is silent. |
| Make probes synchronous commits that a standby must acknowledge | It changes `synchronous_standby_names` for the whole server. With `ANY 1`, the standbys that were not promoted keep acknowledging; with all of them, every stopped standby stops the cache. Cancelling the wait also reports success. |
| Let the new primary's origin fence the old one | It fails in the usual case, where the two are cut off from each other. |
| Make the trigger refuse writes on a promoted server until it is safe | The user's writes would then depend on the cache. |
| Poll the standbys and hold a lease | The 5 s budget has no slack left, and reads with zero staleness would depend on a clock. |
| **Ask every promotable standby for its role in each probe** | Chosen. It needs no server setting. It costs one trivial query per standby and probe, and probes are batched: 87 a second in a run with 20 cache nodes. |

## A standby that does not answer

Silence cannot be told from "cut off and promoted", so it stops the proofs, and with them the reads. The first design
made an exception: a refused connection at the server's own address meant "stopped", if the checks had no gap of 3 s.
That was wrong. A refusal shows that the server takes no writes now, not that it took none. A test that promoted a standby,
updated a row and killed it within a fraction of a second left the old primary answering probes.

What could the promoted server have acknowledged? Commits through the cache could be held back by our own origin. Plain DML
fires our trigger. DDL, such as `ALTER TABLE ... USING` or dropping a partition, runs no code of ours at all.

| Evidence | Verdict |
|---|---|
| Refusal after shorter gaps | Any sampling has a gap. A firewall, or the server on another port, also refuses. |
| SQLSTATE 57P03 | A smart shutdown sends it while open sessions keep writing. |
| A held session that receives the shutdown message | The message does not give the role, and the server can start, be promoted and stop again. |
| The primary's `pg_stat_replication` | A promotion and a stop both end the stream. |
| Let the trigger sleep 3 s on a newly promoted server, so that the old assumption holds | It covers DML only, and keeps the first two faults. |
| A majority of origins, which a new primary must win | It would tolerate a lost host, but only if plain SQL waited for the vote. |
| **The data directory** | Chosen. Promotion removes `standby.signal` and writes a history file before the first write, so the evidence is durable and involves no clock. |

The cost: where no origin may read the directory, a stopped candidate now stops reads, which it did not before.
`postgres exclude` ends that without a restart. The directory is identified through the connection's own backend
process, since another host can have a standby at the same path. It is not stored, because the server could move
while the origin is down.

Two more holes turned up on the way:

- "In recovery" was not enough. A failover tool can restart a crashed new primary in recovery and promote it again, with
  its writes intact. The timeline is now compared too.
- An old primary that could not reach the promoted standby refused probes but accepted commits without limit. The first fix required a
  verification from the last second, which was [not enough](#commits-after-a-promotion).

A replaced primary is excluded until it is seen as a standby again; otherwise no failover could complete. A first draft
polled the exclusions every 250 ms. A review showed that a paused origin could then skip a candidate, so each probe's own
round returns them.

## Commits after a promotion

Probes needed fresh evidence, but a commit only needed some from the last second. The `promotion` part of the
[independent check](independent-check.md) reported 535 violations of 12 promises. Its record has 8 commits to 12 keys that began after
the promotion had ended and were acknowledged by the old primary, the last after 0.66 s. The checker rightly expected them in the new history.

| Violations | Cause |
|---|---|
| 444: `bounded_staleness` (139), the same at return (144), `reported_age` (124), `read_your_writes` (20), `new_connection_is_current` (12), `no_lost_write` (3), `max_staleness` (2) | Reads of the new history lacked those commits, and the committing sessions' reads of the old one were compared with the new. |
| 82: `version_matches_value` (75), `versions_rise` (6), `condition_holds` (1) | A new history raises every version by 2^32, and those sessions had the old numbers. |
| 9: `history_change_reported` (4), `history_change_reported_once` (5) | The sessions seemed to enter the new history with no error, and got the error later. |

With only those 8 replies changed to "unknown outcome", the same record has no violation. No probe was involved: after the
promotion the old primary served no new connection, and no read later than its own staleness bound.

| Option | Verdict |
|---|---|
| Allow the second in the checker | Tried and withdrawn. Replication lag loses commits too, but these ran after the promotion. |
| Shorten the second | Any interval leaves a window. |
| Verify after the commit arrives and before it runs | Not built. Every refusal would be definite, but a commit that waits for a lock, or in a paused origin, would still run after the promotion and be acknowledged. The model's mutant `CHECK_PRECEDES_COMMIT` shows that. |
| **Verify after the commit has run** | Chosen. The commits and probes of a round share one query per standby. |

The check before a commit remains, but only to turn unknown outcomes into refusals once evidence has failed or is a second old.

Two related gaps were closed with it. A version conflict or a constraint violation is a read of the rows, and had only the old evidence; each now
waits for a probe. And a round that reloaded the log from the checkpoint read the exclusions before the batches, so a commit could have
used exclusions older than itself.

## Restarting the primary's origin

With one origin per primary, no probe, commit or uncached read succeeded during its restart, and its crash was an outage.

| Option | Verdict |
|---|---|
| Start the new process first and hand over the port | Not built. It helps neither after a crash nor under a service manager that stops first. |
| Let a standby's origin stand in | Not built. A cluster without standbys has none. |
| Elect a leader with a session-level advisory lock | Not built. It fails through a transaction pooler, and a paused holder keeps the lock. |
| **A backup origin that serves whenever the primary's origin answers no probe** | Chosen. Rounds were already serialized in the database, so overlap is safe. |

## A restored copy

A file-level copy of a cleanly stopped server has the same timeline and unlogged tables as the original, so restoring
it looks like a restart while positions go back. Treating every restart as a new history would empty the caches at each
minor upgrade. The history survives a restart only if the origin saw the log before it and finds its last position again.
The backup origin broke that argument: a paused origin can miss a whole run of the server, and so the commits that a restore
removes. Now only the server's own origin vouches for a history, and only if the database records the last run that it saw.
[Forks](postgres-forks.md) later replaced this rule: every restart starts a history, and the caches survive it.

## Violations that were the checker's

On a starved machine, the crash-and-promotion test reported 35 stale reads and 15 lost writes. The first guess was that
the old primary's probes had been trusted for too long. The report showed otherwise: the "stale" history was also the one
that the database returned after the run, and the listed missed writes all fell in the 100 ms before the promotion.

The crashed primary's origin had needed 9 s to restart. Its history lived for a moment, took a few plain SQL writes that
the standby never received, and was never seen by the audit subscription. The checker ranked unknown histories last, so
it took the promoted history for the older one. It now orders histories by their first observation in any log, and the
runner asks the old primary whether it has a history that the standby lacks. `CheckerTest` has that case, and shows that
a late answer from the abandoned history is still a violation.

## Reads after a promotion

In the 15 s after a promotion 75% of reads were on time, and 89% in the next 10 s. The caches start empty, and the workload leaves the
other standbys following the old primary. The new primary served 2,916 to 3,004 of its permitted 3,000 reads in each second after the first, so the
database's capacity is the limit. After a crash, with all standbys usable, reads were back at 99.9% about 4 s after the server.

Keeping the entries from before the fork would help, but every version changes with the history, and each node and client would
need the fork's position. It was [built later](postgres-forks.md).

## Reads after a crash

In the flash sale's `primary_crash` the server is down for 5 s and then replays its WAL. No read can be proven from 4.5 s after the crash until
that ends. An origin served 0.2 s after the server accepted connections, so little was to gain there.

The counters showed a delay of our own. A cache node treated a new history like its own restart, and refused each slot until it had tried to copy it from
other nodes, which were just as empty. Clients meanwhile read around the cache. A node that leaves one history for another now copies nothing.
Alternating runs at scale 0.03 with 4 cache nodes, on 6 cores of a busy machine (the first also collected SQL statistics):

| | Requests refused as `refilling` | Bypass reads | On time in the phase |
|---|---|---|---|
| Before | 11,556, 11,780, 8,627 | 6,211, 5,594, 7,391 | 74.9%, 84.5%, 82.0% |
| After | 0 | 1,204, 2,854, 1,310 | 83.5%, 82.9%, 86.3% |

The on-time ranges overlap. The cost is that a node that learns of the change much later than the others also starts cold.
