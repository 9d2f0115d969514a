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

The first design lowered a cache node's state to the fork on both databases. That is unsound in the store. A deposed leader's disk can end in an entry X that its successor overwrote with Y, and a restore from that disk commits X at Y's position, below the fork. Hence two rules: every leader moves the position, so that Y is beyond the fork, and the store's lineage forbids lowering. The simulator restores such disks.

One case remains: a copy whose last start entry never committed, while a later leader with a longer log did. Positions of that longer log are below the fork and lost. A history per term would close it.

## Request ids

Ids used to expire with the outbox: after 75 s, or within seconds in a bulk load that reached the outbox's byte limit, which is less than a client's own resend window. They now have their own retention. Keeping every id for ten minutes would take 1.3 GB at 25,000 commits a second, so only chosen ids stay that long. Evicting at the limit would be a silent second commit, so the store refuses new ids instead.
