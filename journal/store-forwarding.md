# Forwarding entries between followers

## Problem

On 108 machines, writes missed 99.9% within 100 ms in four phases, and had 94.3% in the one after the leader's kill. A machine carried
40 to 160 MB/s in both directions together. The leader needed 87 MB/s, and at least 96 while a member caught up.

## Options

| Option | Busiest member, MB/s: steady, catching up | |
|---|---|---|
| The leader sends to both followers | 87, 96 | Commits wait for the faster of two. Kept where the followers share a host. |
| A fixed chain | 58, 96 | One slow follower delays every commit. Not built. |
| A chain with hedges, and catch-up split between two senders (chosen) | 58, 77 | |

These rates are computed. The leader still builds every request. It sends the first follower only each entry's term and index, which
identify it in any log, so Raft sees an ordinary append that was delayed. The receiver reorders and merges appends.

## Measurements

`bench store --link-delay-ms 2 --replicas 2 --rows 100000 --interval-s 5 --fault restart` ran in a network namespace in which each
member's traffic shared 110 MB/s. One run each at 25,000 writes/s. Forwarding and pacing were not measured apart.

| | Median while the member catches up, ms | Slowest meanwhile, ms | Catch-up, s |
|---|---|---|---|
| Direct; no limit until a commit takes 30 ms, then a fixed one | 44 to 69 | 254 | 27 |
| Forwarded; any commit over 25 ms halves the rate | 26 to 27 | 68 | 28 |
| Forwarded; only 60 ms of slow commits halve it (`45fc48d`) | 28 to 33 | 69 | 8.5 |

**Wrong guess:** that any slow commit means congestion. On a crowded host, jitter held the second design at its minimum rate. A member
was still behind at the next kill, 50 s later, and commits stopped for up to 9 s.

## On 19 machines

Two runs had real partitions at 25,000 writes/s, before the changes below.
In the second, cutting off a follower or one link cost at most 237 ms, and cutting off the leader 1.3 s. In the first, several
partitions stopped commits for 3 to 7 s, against 2 to 4 s before forwarding. A later power loss took its logs. The unproven guess is that
the previous victim had not caught up.

- The only reachable follower now gets the full window of 12 MB instead of 3 MB, and catch-up yields only above 35 ms.
- Hedges failed: a follower's stall of 145 ms still cost a commit 197 ms. Ratis rejects an append that repeats a committed entry, as a
  hedge does when only the forwarded call's reply is stuck. The follower now removes such entries first.
- These rejections, and those of reordered appends, were logged as lost entries. Only the reply to an empty call now counts.

Reading Ratis also showed that empty calls step back without end from a follower whose snapshot is ahead of them. A rejected empty call
was then followed by one with entries.

That rejection was still a false alarm, which `RecoveryIT` now reproduces: a follower whose replies are blocked receives entries, writes a snapshot and
purges the entry that the leader asks about. The leader now resumes after the follower's commit index. It reports a loss only if the
follower lacks an entry that it had acknowledged before the call was sent.

## Tracing the reports of lost entries

The code of the 19-machine runs (`ecf0c9a`) was given a fuller message, and its members were paused in turn for 20 to 700 ms at
15,000 writes/s. It reported three losses, each for a forwarded call that the follower served before an earlier one:

| Call's first entry | Acknowledged when it was sent | Synced when it was served | Acknowledged when its reply was handled |
|---|---|---|---|
| 225 | 202 | 223 | 224 |
| 235 | 224 | 229 | 234 |
| 1,442 | 1,431 | 1,438 | 1,441 |

The follower had everything that it had acknowledged; the leader compared the wrong two columns. The corrected code reported nothing
under the same pauses. The original logs have no indexes, so they cannot be traced themselves.
