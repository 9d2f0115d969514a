# The whole flash sale on one machine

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

## What is still late

Restarts. In `all_failures`, each of the ten seconds of backlog, replica lag and hot keys before the kill was about 99.8% on time or better. After 20 nodes restart on the same processors, up to 40% of a second's reads are late, and the phase ends before that stops. Half of the writes miss 100 ms, while the primary serves at most 3,249 reads/s. That points to processor contention from booting, refilling and compiling, not to the protocol, but those seconds were not profiled.

Changes made since, none measured at scale 1:

- Each client returns to a restarted node at a random time within 90 s, while the other copy serves.
- A restarted node boots at idle priority (restart-interference.md).
- Clients pace their polls only at five events per poll. At scale 0.1, pacing had moved the median from 0.6 to 1.85 ms and saved nothing.
- The near caches get a fifth of the memory. A quarter left too little for two copies, and doubled the database reads at Zipf 0.8.

Not tried: Unix domain sockets on loopback, a lower priority for cache nodes than for the primary and the clients, and a slower refill.
