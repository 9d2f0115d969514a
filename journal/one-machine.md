# The whole flash sale on one machine

The pinning, time slices, confinement and pacing below helped only many JVMs on one machine, and were removed. The last commit with them is 31cc311.

## Problem

`flash_sale.json` at scale 1 runs 108 JVMs on 32 processors, with 400,000 keys read and 25,000 written each second. Even with the near cache, the first run on a quiet machine had 79% of reads on time in `sale`.

## Roofline

The near cache leaves about 170,000 remote reads a second. The kernel's part of each is about 21 µs at the node and 18 µs at the client, or 6.7 cores in all. The event loops of nodes and clients use 14.4, so they are 2.1 times above that floor. The other users in `sale` are the cache nodes' optimizing compilers (3.4 cores, a minute into the run), the load generators (2.4) and the store (2.7).

## Measurements

All runs used a 32-vCPU AMD EPYC VM with nothing else on it. Each cell is one run, the two columns alternated, and no run had a violation.

Three changes were measured together, so their separate gains at full scale are unknown:

- Busy event loops poll their sockets at an interval: 1.5 ms on cache nodes and 1 ms on clients.
- A writer's invalidations wait for its next read to the same node.
- The near caches get a quarter of the cache memory instead of a sixth.

| On time in `sale` | Without them | With them |
|---|---|---|
| JVM options unchanged | 79.33% | 99.51% |
| Huge pages, and the serial collector in clients | 77.11% | 99.17% |
| Huge pages, compile thresholds at 0.3, client heaps touched in advance | 99.24% | 99.94% |

The host took 59 and 91 processor-seconds from the two worst runs, against 3 to 17 from the others, so the first two rows overstate the gain.

Pacing by itself, on nodes side by side at 2,000 reads/s each on a loaded machine:

| Event loop CPU, ms per second | Every event | Every 1 ms | Every 2 ms |
|---|---|---|---|
| Both compilers | 134 | 134 | 113 |
| C1 only | 205 | not run | 150 |

Wrong guess: that the cost was per wake-up, and so would fall in proportion. With 2.4 times fewer wake-ups it fell by 16%, because each connection still needs its own `recv` and `send`. The likelier gain is fewer runnable threads: in the last row above, peers were suspected 297 times instead of 2,076.

## C1 or C2 for cache nodes

| | C1 only | Both compilers |
|---|---|---|
| Cache event loops in `sale`, cores | 12.9, 13.7 | 8.0, 8.5 |
| `sale` | 98.70%, 99.35% | 99.947%, 99.865% |
| `cache_restart` | 82.65% | 88.01% |
| `all_failures` | 83.06% | 88.71% |
| Scale 0.1, `sale` | 100.000% | 100.000% |
| Scale 0.1, `cache_restart` | 99.935% | 99.931% |

The first `sale` run of each pair, which went on to `cache_restart`, also had huge pages. C2 saturates the machine for the first 20 s, inside the warm-up. It stays on for up to three nodes per processor.

## What was still late

Restarts. In `all_failures`, each of the ten seconds of backlog, replica lag and hot keys before the kill was about 99.8% on time or better. After 20 nodes restart on the same processors, up to 40% of a second's reads are late, and the phase ends before that stops. Half of the writes miss 100 ms, while the primary serves at most 3,249 reads/s. That points to processor contention from booting, refilling and compiling, not to the protocol, but those seconds were not profiled.

Changes that followed, not measured one by one at scale 1:

- Each client returns to a restarted node at a random time within 90 s, while the other copy serves.
- A restarted node boots at idle priority (restart-interference.md).
- Clients pace their polls only at five events per poll. At scale 0.1, pacing had moved the median from 0.6 to 1.85 ms and saved nothing.
- The near caches get a fifth of the memory. A quarter left too little for two copies, and doubled the database reads at Zipf 0.8.

## The machine is part of the result

With those changes (29807c4) the next full-scale run collapsed: 50% on time in `sale`. Builds took 4 to 7 cores, the hypervisor 1 to 3, and the compilers never caught up (jvm-options.md).

A C program with the same shape gave the floor: 16 clients, 80 servers, 170,000 echoes a second, the same polling intervals. Single runs of 2 s, with 3.5 to 8.7 cores stolen by the hypervisor:

| Transport | Cores | Over 5 ms | Over 10 ms |
|---|---|---|---|
| Loopback TCP | 10.3 | 22% | 2.6% |
| Unix domain sockets | 6.6 | 10% | 0.63% |
| The same, each process on one CPU | 4.8 | 2.2% | 0.12% |
| Rings in shared memory | 3.5 | 4.6% | 0.21% |

So at such times no program meets 99.9% here. Six whole runs that compared settings one after another showed little but the hypervisor: it took 1 to 737 processor-seconds from them, and `sale` ranged from 99.97% to 56% in nearly that order.

Shared memory was not built at that time. Socket calls were about 3 of 18 cores, and only clusters on one machine would gain.

## Pinning and polling intervals

To average that noise out, one run changed the threads' affinity and the intervals every 3 s in random order, at full rates on 600,000 rows. Medians of 12 seconds per row, in cores:

| Affinity of event loops and generators | Nodes | Clients' loops | Generators | p99, ms |
|---|---|---|---|---|
| All 32 CPUs | 6.27 | 5.43 | 2.87 | 3.8 |
| Any of 24 | 5.74 | 5.00 | 2.60 | 4.2 |
| Clients on 14, nodes on another 14 | 6.01 | 5.01 | 2.61 | 4.4 |
| One CPU per process | 4.80 | 3.94 | 1.91 | 4.7 |
| Pairs of CPUs, clients and nodes apart | 4.43 | 3.91 | 1.91 | 4.6 |
| **Eight groups of three, clients and nodes mixed** | 4.59 | 4.07 | 2.01 | 4.4 |

Small groups save a quarter. The earlier finding that pinning does not help (wake-up-cost.md) came from a machine whose cores other jobs shared. Mixed groups were chosen over pairs because they need no estimate of each role's share.

| Node, client and generator interval, ms | Cores | p99, ms |
|---|---|---|
| 0.8, 0.5, 0.5 | 13.7 | 2.7 |
| **1.5, 1, 0.5** | 12.2 | 4.0 |
| 2, 1, 1 | 11.2 | 5.1 |

## The first complete run

Commit 7f9bea3 had those groups, less compilation, domain sockets, a shorter hit path, near-cache refreshes and packed store rows. `sale` took 16 cores instead of 23 to 26 and was 99.997% on time; `cache_restart` had 99.966% and `all_failures` 99.915%. Three things missed:

- `hot_keys`, 99.899%. The hypervisor took 2 to 4 cores in most of its late seconds.
- `primary_crash`, 99.713%. In the two seconds after the kill 2.5% of reads were late.
- Writes in `backlog` (99.6%) and `recovery` (88.7%), from two stalls of 200 and 630 ms. Builds shared the disk; the cause was not proven.

## Pacing the commits after a failover

Wrong guess: that reads were late in `primary_crash` because about 2,000 waiting commits per client were resent together. Commit dda2d4e resent them a little faster than they had arrived.

| Full runs, back to back | `primary_crash` | Late in its two worst seconds | `sale`, for the noise |
|---|---|---|---|
| Paced | 99.561% | 3.8%, 4.5% | 99.912% |
| Not paced | 99.919% | 1.6%, under 0.1% | 99.957% |

The first run had a slower machine and a longer election (1.2 s against 0.95 s), so pacing may not be harmful, but it showed no gain and was reverted. Stack samples of slow client iterations during a failover were spread over socket writes (23%), remote reads (13%), stream batches (12%) and commit replies (8%). The likelier cause, not tested, is that near entries stop being preferred while the stream lags, so that remote reads multiply just when the stream's backlog arrives.

## What is still late

In the last run every phase met its on-time target, three of them by under 0.02 points, and `sale` by 0.007. Most late reads fall in the second of a kill, or the second in which the invalidation throttle ends (1.4% to 1.7% each). One commit stall of 178 ms failed the write condition in `hot_keys`, with no build on the disk. late-reads.md continues from there.

Other layouts, alternated within one run at twice the read rate on 600,000 rows (medians of 8 seconds):

| Layout | Cores of loops and generators | Late |
|---|---|---|
| **Groups of three** | 15.1 | 0.048% |
| + all other threads on the spare quarter | 14.5 | 0.043% |
| + nodes at nice 5 | 15.4 | 0.086% |
| Groups of four, no spare CPUs | 16.4 | 0.025% |
| Clients and nodes on 12 CPUs each, other threads on the spare quarter | 14.8 | 0.097% |

None was clearly better, and groups of four leave no room for restarts.
