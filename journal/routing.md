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

With both fixed (d5c6fe0), three alternating runs had medians of 99.992% in `rolling_restart` and 99.983% in `zone_restart` (31cc311: 99.993%). `lost_deletes` stayed at 99.55% to 99.63% with 0.04% errors, against 99.91% and none. In a smaller run those errors were all `OVERLOADED`, after about 190 ms. [The start of a client](client-start.md) has the cause. Visibility p99 in `flapping_caches` rose from 142 to 179 ms.

In the first 15 s of `total_cold_start` at scale 0.1, 65a9523 had 74.8% to 75.6% on time against 75.1% to 76.6%, refused 18% of reads against 20%, and its refusals took 232 to 254 ms at p99 against 233 to 424. Its 80 unconfined JVMs saturated the machine, and made the generator up to 295 ms late. A read can wait for a new JVM's lease and only then be refused, so it now waits 25 ms for cache nodes while most reads are refused.

## The comparison at 68565a4

31cc311 and 68565a4 alternately, three times each on 32 vCPUs, at `--scale 0.1`. `gray_failures.json`, with 8 clients, and `zone_failures.json` ran together with `--cache-count 16` on 16 vCPUs each. `overload.json` ran alone with its 80 nodes, cut to the preload, 15 s of warm-up, 15 s of `total_cold_start` and 18 s of `primary_group_down`. Its shares are therefore lower than those of the whole phases. No run had a violation or a lost write.

| Phase | 31cc311, % on time: median (range) | 68565a4 |
|---|---|---|
| `paused_caches` | 99.977 (99.959-99.981) | 99.987 (99.981-99.999) |
| `slow_caches` | 100 (99.999-100) | 100 (99.993-100) |
| `caches_without_relays` | 100 | 100 |
| `lost_deletes` | 99.903 (99.895-99.921) | 99.987 (99.978-99.998) |
| `failover_in_backlog` | 99.986 (99.974-99.989) | 99.973 (99.933-99.986) |
| `rolling_restart` | 99.996 (99.995-99.997) | **99.983** (99.977-99.989) |
| `slow_replicas` | 99.995 (99.945-99.996) | 99.993 (99.986-99.994) |
| `zone_frozen` | 99.991 (99.990-99.994) | 99.986 (99.986-99.992) |
| `zone_slow` | 99.647 (99.638-99.647) | 99.698 (99.690-99.700) |
| `lost_replies` | 99.991 (99.987-99.991) | 99.987 |
| `flapping_caches` | 99.967 (99.964-99.970) | **99.948** (99.944-99.951) |
| `zone_restart` | 99.992 (99.980-99.994) | **99.922** (99.911-99.941) |
| `total_cold_start` | 75.7 (75.5-76.0) | **67.0** (66.8-68.3) |
| `primary_group_down` | 32.2 (30.4-33.2) | 32.9 (29.6-34.8) |

Bold figures are worse than every run of 31cc311. No gray or zone phase had a failed read. `lost_deletes` excluded 63,000 requests instead of 39,000, because of the clients' warm-up.

| | 31cc311 | 68565a4 |
|---|---|---|
| `total_cold_start`: refused | 20.2% (19.8-20.4) | **22.6%** (22.4-22.7) |
| Its refusal p99, ms | 303 (283-326) | 185 (155-251) |
| Its writes within 100 ms | 99.97% | **81.4%** (78.8-82.1) |
| `primary_group_down`: refusal p99, ms | 52 | 54 (45-132) |
| `flapping_caches`: visibility p99, ms | 141 (140-142) | **154** (150-202) |

Only the old runner confines starting JVMs, which is the likely cause of the late writes and of part of the restart phases' loss. That was not isolated.

`primary_group_down` measures the store's start: reads fail until a leader serves (store-group-restart.md).

In `flapping_caches`, the stalest answer was 257 to 586 ms old in the seconds with a pause, and 122 to 202 ms in the others. The feed passes through the paused nodes. Another node reports a silent one's slots after 200 ms, a subscriber leaves a silent source within 400 ms, and near entries are served meanwhile. At 31cc311 they followed the relays. A shorter limit on that silence would send near hits to the remaining nodes at every pause, and was not tried.

## Refusals in a total cold start

**Wrong guess:** more database reads per key. On 96 machines the primary served 30,084 reads against 29,773, while 103,064 keys were refused against 81,245, most of the difference between the fourth and tenth second. The feed ends with the last cache node, so near entries expire after 4.5 s, and their readers then reach cold, empty nodes. A calculation of hit ratios gave the same difference. Fences from the relays during such a gap would remove it, and were not built.

The first 12 s of the phase with 16 nodes and 8 clients on 16 vCPUs, three runs each:

| Variant | Refused requests, thousands | Useful database capacity | Refusal p99, ms |
|---|---|---|---|
| 2c716c6 | 93.2 (89.5-95.3) | 88% | 346 (220-362) |
| Without precedence for fills of keys with a near entry | 94.4 (94.0-98.9) | 92% | 261 (178-268) |
| Without the 25 ms limit on the wait for cache nodes | 85.9 (84.1-87.1) | 95% | 569 (358-594) |

The precedence gains less than the calculated 10,000: its total is within the noise, and its tenth second had 7,072 refusals against 7,564. The 25 ms limit trades answers for earlier refusals, and neither variant meets the target of 50 ms. The limit was [later removed](bugs/refused-misses-failed-hits.md), because it also failed hits.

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
