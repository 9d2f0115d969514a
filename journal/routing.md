# Choosing a cache node

## Problem

Six classes reacted to a slow node, and `Peer` had seven health predicates. Any reconnection counted as a restart, and cost a warm node its traffic for 90 s. Every client pinged every refilling node up to 40 times a second, and retried every dead node about three times a second.

"Simulated" figures are single runs of the production classes in simulated time, from a throwaway driver: uniform reads, no near cache, links of 0.05 to 0.5 ms and no CPU cost.

## Decision

One cost per peer, one budgeted hedge and one availability detector. The last commit with the six classes is 31cc311.

The first sketch was the usual one: a peak moving average of latency, times the calls in progress. It was changed before it was built, because a node's latency includes waits for fills:

- A peak average sends a key's readers to a second lease after one outlier, and after a pause of the client to nodes without values. The estimate instead falls at once and at most doubles.
- Hundreds of readers that wait for one slow fill would make a node without values look cheaper. The factor for calls in progress therefore stops at 2.25.
- Dividing the cost by a weight moves all clients back in the same instant. The uptime instead selects a growing share of keys, the same in every client.

Simulated, 30 nodes and 20 clients of 1,000 reads/s, 3 or 4 s per phase:

| Phase | Reads over 10 ms, before and after | Database reads | Pings | Hedges |
|---|---|---|---|---|
| A third paused | 45, 67 | 3,245, 3,245 | 2,499, 2,381 | 389, 359 |
| A third 15 ms slow | 646, 594 | 2,786, 3,099 | 3,099, 2,397 | 310, 1,481 |
| All 6 ms slow | 0, 0 | 425, 300 | 2,847, 768 | 724, 1,025 |
| A quarter restarted | 0, 0 | 474, 495 | 2,555, 272 | 0, 0 |

One behavior is gone. A node that is slower than the others, but within twice the normal latency, keeps its reads unless a client has about 32 more calls in progress there.

## Real processes

31cc311 and a740fc5 alternately, three times each, at `--scale 0.1 --cache-count 16` with shortened warm-ups. `gray_failures.json`, with 8 clients, and `zone_failures.json` ran together on 16 cores each. The old runner confined starting JVMs and the new one does not, so the restart phases compare more than routing.

| Phase | % on time before | After |
|---|---|---|
| `paused_caches` | 99.93-99.96 | 99.95-99.99 |
| `slow_caches` | 99.99-100 | 100 |
| `lost_deletes` | 99.91-99.93 | 99.46-99.52, with up to 0.08% errors |
| `rolling_restart` | 99.99-100 | 99.90-99.96 |
| `zone_frozen` | 99.97-99.99 | 99.94-99.97 |
| `zone_slow` | 99.60-99.62 | 99.68 |
| `lost_replies` | 99.99 | 99.99 |
| `flapping_caches` | 99.97-99.98 | 99.96 |
| `zone_restart` | 99.99 | 99.62-99.71 |

Two defects were found afterwards. `lost_deletes` restarts clients, and a new client took its first pings, timed by its own cold JVM, as the nodes' latencies. And a node that was still copying cost less than the running nodes that had taken over its slots.

With both fixed (d5c6fe0), three alternating runs had medians of 99.992% in `rolling_restart` and 99.983% in `zone_restart` (31cc311: 99.993%). `lost_deletes` stayed at 99.55% to 99.63% with 0.04% errors, against 99.91% and none. In a smaller run those errors were all `OVERLOADED`, after about 190 ms. That suggests the restarted clients' cold event loops, which 31cc311 spared by preloading classes; it was not tested. Visibility p99 in `flapping_caches` rose from 142 to 179 ms.

In the first 15 s of `total_cold_start` at scale 0.1, 65a9523 had 74.8% to 75.6% on time against 75.1% to 76.6%, refused 18% of reads against 20%, and its refusals took 232 to 254 ms at p99 against 233 to 424. Its 80 unconfined JVMs saturated the machine, and made the generator up to 295 ms late. A read can wait for a new JVM's lease and only then be refused, so it now waits 25 ms for cache nodes while most reads are refused. That was tested in simulated time only.

## Traffic that grew with clients times nodes

| Option | Decision |
|---|---|
| A budget of retries per client, alone | With 64 nodes down, a restarted node would miss deletes for many seconds. |
| Liveness in the near-cache feed | A client without a near cache has no feed. |
| Relays announce each cache node that subscribes, and retries have a budget | Kept. It costs a client one idle connection per relay. |

A starting node sends its progress to 80 clients a second, and its end to all. Simulated, with 10 of 40 nodes restarted, 100 clients sent 1,560 pings in 4 s instead of 31,241. Of those, 1,000 were the one on each new connection.

Handshakes are spread over 4 ms per client. That has a price in a backlog: a node copies its fences for the last time after 600 ms, and later writers leave gaps. The same restart took 40 database reads with 100 clients, and 250 with 500 that wrote three times as much.

## Balanced slots

A table in the member list would need a new stored format and a writer that edits it. Rendezvous hashing with a capacity per node needs neither, and as a stable matching it has one result that changes little with the members.

| Nodes | Busiest owner over the mean, before and after | Fullest node | Copies moved when a node joins | Time, ms |
|---|---|---|---|---|
| 16 | 1.09, 1.03 | 1.07, 1.03 | 504, 512 | 2, 6 |
| 80 | 1.31, 1.04 | 1.24, 1.04 | 95, 131 | 6, 10 |
| 256 | 1.88, 1.06 | 1.63, 1.03 | 30, 57 | 10, 13 |
| 1,000 | 3.17, 1.46 | 2.20, 1.10 | 8, 13 | 27, 31 |

The table is now computed at once, on the event loop, when the cache nodes change.
