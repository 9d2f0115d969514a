# Write latency and the store's failover

## Problem

In three pairs of flash sales on 117 machines, `primary_crash` had 56.9%, 94.5% and 89.9% of its writes within 100 ms, against 95.1%, 95.6% and
94.6% for 31cc311. Most other phases missed 99.9%, and the median commit took 24 to 34 ms.

## The two bad runs had steal time on the only follower

After a crash, every commit needs the one remaining follower.

| Run | Its steal time in the 3 s after the kill | Election, ms | On time |
|---|---|---|---|
| New, first | 39 to 52%; later up to 53% on the leader too | 169 | 56.9% |
| New, second | 0% | 99 | 94.5% |
| New, third | 35 to 38% | 425 | 89.9% |
| 31cc311, first | 1 to 7% | 100 | 95.1% |
| 31cc311, second | 17 to 20% | 120 | 95.6% |
| 31cc311, third | 7 to 11% | 185 | 94.6% |

The undisturbed run was still slightly worse: 93% of the writes in the second after the kill were late, against 80 to 89%.
A failover consists of 300 ms of detection, the election, the clients' search, and the backlog. A class loading log showed a new leader
loading about 300 classes during it. In its first 0.4 s, an entry took 7 to 20 ms to reach the log, against 1 ms later.

**Wrong guess:** that the commit warm-up gained nothing (78a8ea5). It covered neither Ratis nor the transport, and `bench store` hides most of a
gain, because its single client spreads its resends over a second.

## Changes

- **A failover in a disposable group** (c2fb4ea). A follower starts three members inside its process, commits 20,000 rows and isolates their
  leader. A real failover then loaded about 10 classes. It takes 6 s, and about 3.5 s of CPU once per process.
- **A promotion hint** (04892d7). All clients lose the leader at the same instant, so their probe rounds are synchronized, and a new leader could
  idle for up to 100 ms. It now notifies the peers whose probes it refused. In simulated time they find it within 8 ms (`OriginTest`).

On 11 machines, with 56 clients, TLS, 300,000 rows and 25,000 writes/s. One run each, with two kills:

| Build | Election, ms | Late in the second after the kill | Steal time of the busier survivor, over the phase |
|---|---|---|---|
| 31cc311 | 83, 84 | 53%, 70% | 3%, 30% |
| Neither change | 132, 67 | 96%, 58% | 5%, 0% |
| Both | 112, 56 | 97%, 100% | 37%, 32% |
| Both, with the three trial settings below | 38, 43 | 41%, 38% | 12%, 3% |

Steal time outweighs the changes, so these runs do not establish their gain. On one machine, alternately, with `bench store --tls --fault KILL
--intervals 2 --link-delay-ms 1 --replicas 0 --rows 100000`:

| Build | Slowest commit, ms; 1,000 of them are the client's spread |
|---|---|
| Neither change | 1,395, 1,402, 1,535 |
| The hint | 1,447, 1,333, 1,390 |
| The warm-up | 1,242 to 1,309 in seven runs; median 1,269 |
| Both | 1,237 to 1,335 in seven runs; median 1,294 |

The warm-up gains about 130 ms here. The hint has no measurable gain with one client.

| Not built | Why |
|---|---|
| A failure timeout of 200 ms | Members' event loops stalled for up to 308 ms at the start of a bulk load, and 167 ms in the flash sale. A needless election costs more than 100 ms. |
| Commit connections to all three members | The network limits the backlog, and the first few clients that connect fill it. |
| An ahead-of-time cache for members | It would load classes, but compile nothing. |
| Holding probes during an election | It misses the probes that arrive before a follower detects the failure. |

## The other phases

A median commit of 24 ms spends about 7 ms waiting in the client (computed; write-packets.md), 5 ms in the group commit window (computed), 7 to 14 ms in the log
and the rest on the client's round trip. In the log, encoding and sending take under 1 ms, the follower's acknowledgement 6 to 14 ms, and applying 1 ms.

The tail is not in those waits. In the three new runs, by load machine and phase, at 25,000 writes/s with no fault on the group:

| Load machine's steal time | Late, in phases where no entry took 60 ms on the leader | Late, in the other phases |
|---|---|---|
| Under 10% | 0.019% of 6.3 million | 1.7% of 3.9 million |
| 10 to 20% | 0.036% of 1.4 million | 1.2% of 0.5 million |
| Over 20% | 2.7% of 1.0 million | 4.9% of 0.4 million |

The machines in the last row also had 2% of their reads above 50 ms. Most of the right column is two phases of the first run, in which a member had 31% steal time,
or the former leader was still catching up. Shorter stalls of 60 to 100 ms late in `all_failures` were not traced.

**Tried and not kept:** a window of 5 ms, a hedge after 20 ms and 12 groups in flight, together. The median was 21 to 26 ms against 22 to 26 ms,
and the leader used 0.9 to 1.2 cores against 0.7 to 0.8, with more steal time. A shorter delay in the client was not tried: without any, 31cc311's leader handled
40,000 packets a second instead of 19,000, and 9 of its 21 such phases were below 99%, against 2.

## A leader that is only slow

The leader's process is stopped for 50 ms of every 100, while eight callers send about 400 commits a second through a gateway. Six otherwise idle cores, three alternating runs:

| Build | Until most commits are fast again, s | Commits over 30 ms in 8 s | Failed calls |
|---|---|---|---|
| Five slow windows of 1 s | 6.5, 6.5, 6.5 | 486, 489, 490 | 0 |
| Three of 0.5 s | 2.0, 2.0, 2.0 | 152, 154, 171 | 0 |

The times are rounded up to 0.5 s. Up to 33 of the late commits come after them. A successor must still have been fast for 5 s, so that the shorter windows cause no transfers among members that are all busy.

A leader in a zone that is 30 ms away was never replaced. Each member now pings its peers ten times a second and keeps each window's shortest round trip, which queues and a busy event loop do not raise. Packet loss does not raise it either, and is not detected.

At first all three measures used the three short windows. A leader 30 ms away then handed over after 2.1 s, with no commit above 126 ms. But a test with 384 commits of 1 MiB saw a change of leader on a busy machine. Its nodes' logs were not kept, so the handover is only the likely cause. Followers measure no sync lag, and their mutual link carries no entries, so they look fast during any such burst. Syncs and round trips therefore need 5 s, during which commits continue.

With the leader's host lost, at 120 row writes a second, the slowest commit took 370 ms and no call failed.
