# What limits the sale on one machine

## Problem

The goals were 99.9% on time at 2.4 million reads/s with 25,000 writes/s on 32 vCPUs, and no collapse above the highest rate. [Batching](open-loop-batching.md) moved the highest rate to between 1.2 and 1.8 million. Both goals are missed.

## Where the CPU goes

`sale_capacity.json` at 53715282, one run per layout, in cores. The hypervisor took up to 8% in the late phases, so their on-time shares say little.

| Reads/s | 12 nodes: on time | Clients | Nodes | 4 nodes: on time | Clients | Nodes |
|---|---|---|---|---|---|---|
| 400,000 | 99.997% | 8.0 | 4.5 | 99.983% | 6.4 | 3.1 |
| 1,200,000 | 99.891% | 12.0 | 5.2 | 99.970% | 11.0 | 3.8 |
| 1,800,000 | 98.0% | 14.8 | 5.3 | 93.6% | 14.5 | 4.1 |
| 2,400,000 | 89.5% | 17.1 | 4.9 | 2.0% | 21.4 | 3.7 |
| 2,700,000 | 18.0% | 20.0 | 3.8 | | | |
| 1,800,000 while a quarter of the nodes restart | 88.0% | 14.8 | 6.6 | 8.4% | 21.5 | 3.9 |

The store, replicas and relays add 3.5 cores. A further key costs a client about 4.5 µs, its generator included, and a node almost nothing. The client's profile is flat, and its hottest addresses are cache misses: the session's floors, the near entry, and the value that the generator compares.

## The collapse

With 12 nodes, the generators fall behind by 600 ms and the clients' collectors take three cores. The rate recovers within the next phase. With four nodes it did not recover at 1.8 million: reads waited for over a second, database reads rose from 3 to 78 per 1,000 keys, and each node used one of its two event loops' worth of CPU. The cause was not found. Two candidates are the nodes' exclusive lock under preemption, and a feed that falls 750 ms behind, after which every read goes remote.

## What failed

| Change | Result |
|---|---|
| After a backlog of 250 ms, refuse reads behind one of 4 ms (909d2c45) | No gain: 1.9% on time at 3.6 million, against 6.4% in an earlier run. One pause of the event loop then caused further refusals. Reverted. |
| A second generator thread for overdue reads | The generator's p99 lateness at 2.4 million fell from 27 to 18 ms, in runs with different hosts, and the on-time share did not rise. It stays, because the limit should be the library's. |

## Not tried

- A limit on remote reads in progress that follows their completion rate. Today's limit of 65,536 is over a second of work.
- Floors of reads shared by a process's busy sessions. With 1,667 sessions their tables take about 50 MB per client, by calculation.
- Deltas in the feed. A client would still allocate each new value, and on one machine the feed's bytes are not the limit.
