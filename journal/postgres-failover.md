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

Silence cannot be told from "cut off and promoted", so by default it stops the proofs, and with them the reads. Two
cases keep that from being needlessly strict:

- A refused connection means that the server is not running. It counts only if the URL was last seen to be the
  server's own address and port, since a dead proxy refuses too. At first any earlier contact was enough. A review found
  that a standby could then be promoted, written to and stopped while the origin was cut off or paused. The checks must
  now have had no gap of 3 s.
- A replaced primary is not waited for until it has been seen as a standby again. Otherwise no failover could complete.

The loss of a failover candidate's host still stops reads until the operator declares it unpromotable. That is the
cost of closing the hole with no help from the failover tool.

## A restored copy

A file-level copy of a cleanly stopped server has the same timeline and unlogged tables as the original, so restoring
it looks like a restart while positions go back. Treating every restart as a new history would empty the caches at each
minor upgrade. The history survives a restart only if the origin saw the log before it and finds its last position again.

## Violations that were the checker's

On a starved machine, the crash-and-promotion test reported 35 stale reads and 15 lost writes. The first guess was that
the old primary's probes had been trusted for too long. The report showed otherwise: the "stale" history was also the one
that the database returned after the run, and the listed missed writes all fell in the 100 ms before the promotion.

The crashed primary's origin had needed 9 s to restart. Its history lived for a moment, took a few plain SQL writes that
the standby never received, and was never seen by the audit subscription. The checker ranked unknown histories last, so
it took the promoted history for the older one. It now orders histories by their first observation in any log, and the
runner asks the old primary whether it has a history that the standby lacks. `CheckerTest` has that case, and shows that
a late answer from the abandoned history is still a violation.
