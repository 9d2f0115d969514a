# Overload, hot keys and untuned workloads

"Simulated" figures come from playing a workload file against the production state machines in
simulated time, with a throwaway driver: links of 0.05 to 0.5 ms and no CPU cost, so they show the
protocol alone. "Real" figures are single runs on 6 vCPUs of a 32-vCPU VM whose other CPUs were busy.

## What hedging, back-off and revalidation each gain

Simulated, each removed by a temporary patch. `overload.json` ran at scale 0.03 with 16 cache nodes,
and `zone_failures.json` at 0.05.

| Response | Phase and measure | With | Without |
|---|---|---|---|
| Hedging | `zone_frozen`, on time and slowest read | 99.984%, 79 ms | 99.868%, 2 s timeouts |
| | `lost_replies` | 99.986%, 58 ms | 99.829%, 2 s timeouts |
| | `flapping_caches` | 99.908%, 102 ms | 99.249%, 501 ms |
| | Its database reads | 7,489 | 7,110 |
| Back-off | `total_cold_start`, requests that the primary refuses | 3,160 | 25,092 |
| | On time | 92.96% | 93.10% |
| Revalidation | Cache nodes cut off from relays and origins, on time | 100% | 100% |
| | The same with a 15 ms database | 82.8% | 81.2% |
| | The same without replicas, refused | 19.9% | 20.4% |
| | Database reads in the first of these | 59,007 | 52,765 |

Without hedging, pings still take a node out of rotation, so hedging gains only at a fault's start.
Revalidation is the weakest: it gains nothing in `hard_deadline`, where the database is fast and has
capacity left. It stays because it spends only spare capacity, and helps when the database is slow.

Back-off at first **cost** 2.4 points (90.65%). It let the origin's queue empty, which ended the
"standing queue" state and restored the 100 ms wait. That state now outlasts gaps of 100 ms, and
simulated refusal p99 fell from 82 to 5 ms.

## The hot key

`HotKeyTest`: one key, 5,000 reads/s, 400 edits in 4 s, no near cache, and one session per client.
The bound is 800 database reads.

| The nodes get from the writer | Fill time | Database reads, before and after | Slowest read, before and after |
|---|---|---|---|
| The value | 50 ms | 78, 9 | 51, 51 ms |
| A delete (inexact positions) | 15 ms | **1,021**, 284 | 118, 36 ms |
| | 50 ms | **5,925**, 168 | 337, 102 ms |
| | 150 ms | **2,560**, 191 | 498, 293 ms |
| Nothing | 50 ms | 451, 424 | 52, 51 ms |

`hot_key_race.json` had hidden this, because it spreads its reads over 400 sessions. In one session,
overlapping calls raised the key's floor faster than a fill returned. Each read was rejected three
times and then went to the primary alone. Sharing those primary reads would not have helped: an
answer whose `validFrom` exceeds its `validThrough` fails the floor that it has itself raised. A
read is now checked against the floor of its start, which is all that P3 and P4 require.

Real `hot_key_race.json`, four such keys and 5,930 edits: 17 database reads and a slowest read of
35 ms. With the writers' fills patched out: 150 reads and 33 ms. No read failed.

## The second in which a backlog ends

Every client decoded the whole backlog on its event loop, ran out of its record credit on the way,
and unsubscribed anyway. A near cache now follows only the stream's progress during a large backlog,
and starts a new stream afterwards. Real, with the write rate and per-client read rate of scale 0.1:
that second went from 93.9% on time (slowest read 177 ms) to 99.8% (16 ms).

## Total cold start

Simulated refusals took at most 105 ms, so the real 606 ms were not the protocol's. The load
generator itself ran 300 ms late while the JVMs booted. Real, 15 nodes at scale 0.025:

| Variant | Refusal p99 | Writes within 100 ms | Useful capacity |
|---|---|---|---|
| Nodes start on all CPUs | 643 ms | 96.6% | 94% |
| On half, at idle priority, until they serve | 227 ms | 96.9% | 98% |
| On half, until they have served for 10 s | 303 ms | 99.91% | 99% |
| And a refusal does not wait for a silent replica (two runs) | 119, 167 ms | 99.87% | 99%, 98% |

Wrong guess: that booting was the expensive part. Connecting, replaying and compiling under the
first requests starved the primary just as much. The confinement matters only on a shared machine.

## Other workloads

- `small_memory.json` and `large_values.json` are 100% on time in simulated time. Real, with 6 nodes,
  `large_values` (scale 0.1) had 99.95% to 100%, and `small_memory` (0.03) 99.86% to 100%, but 99.70%
  in `backlog_and_restart`. Those late reads are mostly in the two seconds in which the restarted JVMs
  boot; six CPUs are too few to confine them. We attribute the earlier 97.7% to CPU contention.
- In `small_memory`, not copying a fill to the second node saves 17% of database reads (simulated).
  Not built: `copy_count=1` saves 19%, and a node cannot tell from eviction alone that the second
  copy is unaffordable.
- `zone_failures.json`: with every replica 40 ms slow, misses waited for them beside an idle primary.
  Using its spare capacity took that phase from 94.4% to 99.99% (simulated; 99.99% real).
- `catalog_import.json`: five nodes that resumed from a pause took the primary's whole capacity for
  gap repairs, and 0.32% of the phase's reads were refused. With repairs ahead of misses for only 30%
  of the capacity, none is (simulated).
- Left as it is: when a third of 30 nodes are 15 ms slow, 0.3% of reads are late (simulated),
  apparently those whose first four ranks are all slow.

Real runs of the three fault workloads had no violation, and no failed read after warm-up:

| Workload, scale and nodes | Phases at 99.9% or more | The others |
|---|---|---|
| `zone_failures`, 0.05, 9 | 6 of 7 | `zone_restart` 99.25% |
| `catalog_import`, 0.05, 6 | 4 of 6 | `bulk_import` 99.75%, `recovery` 98.8% |
| `gray_failures`, 0.025, 8 | 3 of 7 | 99.0% to 99.8% |

These phases are at 99.95% or more in simulated time. Their real late reads were not profiled.

## Three runs that missed

The first three final runs at scale 0.1 all missed on-time targets, on one VM; the next ten, on two
other VMs, all met them. [The benchmarks](benchmarks-31cc311.md) have both. In the failing seconds
the load generator itself was 15 to 113 ms late, also with no fault in force, and the host reported
up to 2,300 s of vCPU waiting in a run. We infer contention on the host, but recorded steal time
per second only in the later runs, and one of those passed with 260 s of waiting.

`recovery_3` meets the write condition narrowly (99.90% and 99.94%). Its late writes are in its last
second: they are in flight when the next phase kills the primary group.

## The refusal delay

With the primary group down, the refusal p99 was 53 to 55 ms in four runs on 96 machines, because each refusal first waited a fixed 50 ms for another attempt. With 40 ms it was 46 ms in one run. The cold start's p99 has another cause, and was 57 ms.
