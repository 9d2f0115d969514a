# Histories that record their fork

## Problem

The store chose its history id once, in its first log entry. After all three members were restored from a copy, it reused positions and versions under that id. A cache node's entry, proven through a lost position, then outranked new commits. PostgreSQL had the opposite defect: every crash started an unrelated history and emptied all caches.

## Options

These were compared by reasoning and in the simulator; none was timed.

| Option | Result |
|---|---|
| Detect a restore from a node that is ahead of the primary | Fails when the other nodes restart too, and for tokens and ETags. |
| An unrelated history at each start of the group | Safe, but each restart empties the caches and fails every session. |
| A history per Raft term | The simplest rule. Rejected: clients and nodes adopt a history at different moments, and a lagging replica seconds later, so each failover would send reads to the primary. |
| A history unless the leader's process saw the current one in use, with a recorded fork | Chosen. PostgreSQL reports its forks through the same `Lineage`. |

A probe reply carries the lineage only if the request names another history. Always sending it would add up to 1 KiB to each probe.

## Versions

A row's version is its position, so the position itself jumps. A fixed jump gives equal versions to two restores of one copy; the clock separates them, and a random distance is the fallback. The first history jumps too, since an ETag can outlive a deleted data directory.

## A wrong guess

The first design lowered a cache node's state to the fork on both databases. That is unsound in the store. A deposed leader's disk can end in an entry X that its successor overwrote with Y, and a restore from that disk commits X at Y's position, below the fork. Hence two rules: every leader's writes jump, so that Y is beyond the fork, and the store's lineage forbids lowering. The simulator restores such disks.

## Start entries that never committed

At first a start entry moved the position at once. A copy that ended in an uncommitted one then had a fork at that leader's clock, above the writes of a later leader with a longer log or a slower clock. Four cases of `RestoredLogTest` failed that way.

| Option | Result |
|---|---|
| A history per term | Rejected as above. |
| The fork is the last position that a later entry proves committed | Needs no jump, but after a power cut the last acknowledged commits are beyond the fork, and their sessions fail. |
| The fork omits trailing start entries | Restored followers still prove answers through the jump, in the old history, until the new one starts. |
| A start entry only reserves the position, and the next write jumps | Chosen. It costs one field in the snapshot. |

The proof needs each term's first write to follow its committed start entry. That did not hold: an entry could wait in a queue, or the event loop could miss a step-down, while the member was elected again. The log now refuses such an entry.

With a clock behind the log, the random distance was at most 2^24, so two restores with a million commits each would overlap in about one case of eight. It now grows with the clock's lag, up to 2^38; a fixed large distance would put positions days ahead of a clock that is only slightly slow. No rule can order versions after both the disks and the clocks went back, since nothing remembers the lost ones.

## Request ids

Ids used to expire with the outbox: after 75 s, or within seconds in a bulk load that reached the outbox's byte limit, which is less than a client's own resend window. They now have their own retention. Keeping every id for ten minutes would take 1.3 GB at 25,000 commits a second, so generated ids stay that long only while they fill under a quarter of their limit. They first stayed 75 s, but `CommitOutcomeUnknownException` invites the application to repeat one. Refusing such a repeat after 30 s was rejected: after a longer outage the application could never finish its commit. Evicting at the limit would be a silent second commit, so the store refuses new ids instead.
