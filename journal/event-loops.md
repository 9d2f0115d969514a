# Several cores per cache node

## Problem

A node had one event loop, so 2, 4 or 8 cores served no more than one.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| One node per core, each with its own port | Multiplies connections, subscriptions and members by the core count. |
| I/O threads around one state thread | Two hand-offs per read, and lookups and copies, over a third of a hit, stay on one core. |
| Hits in parallel under a shared lock, every other event alone | Chosen. A hit changes only an access count, so each execution equals one that the simulator can produce. With one loop there is no lock. |

## Result

`bench cores` on a 32-vCPU AMD EPYC VM gave 0.64, 1.16, 2.35 and 2.94 million hits/s on 1, 2, 4 and 8 cores, beside 7,000 to 14,000 writes/s. With 8 cores only 5 to 6 were busy. The likely cause is that each fill stops all readers, but that run was not profiled.
