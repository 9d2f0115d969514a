# The invalidation pipeline

## Finding the primary

Polling the primary from every client would make its load grow with the number of clients, and a deposed primary answers a ping. Only the real primary can answer a probe, so a search is a probe sent to more origins each 100 ms. An idle locator sends nothing.

## Detecting a lagging relay

A timeout catches a dead relay, but not one that is cut off from the primary and still sends idle batches. Comparing its position with a probe would make every subscriber switch endlessly while the whole pipeline is backed up. A subscriber therefore compares with a standby relay, and switches only if that one is ahead.

## Heartbeats without relays

Numbered deletes need slot heartbeats, which at first travelled only through the relays. With every relay down, all entries expired after 4.5 s although the writers' deletes still arrived. A node whose proven age exceeds 1.25 s now polls the primary's origin four times a second, until a relay's heartbeat has caught up. The origin answers all nodes from one read of the counts, so only its message count grows with the nodes, and only during such an outage. In the scripted scenario, 12 s without any relay cost no database read.

## Fan-out during a backlog

At first each subscriber scanned a dense array with the slot of every record, on the guess that a scan is too cheap to matter. The drain rate fell almost in proportion beyond 256 subscribers. Segments of 2,048 records or more now have a list of records per slot. Million records a second, from `bench relay` on 16 reserved cores of a shared machine; the first of each three includes JIT warm-up:

| Subscribers | Scan | Lists per slot |
|---|---|---|
| 80 | 0.96, 0.95, 1.10 | 1.11, 1.68, 1.72 |
| 256 | 0.51, 0.57, 0.63 | 0.85, 1.13, 1.49 |
| 1,000 | 0.19, 0.21 (measured earlier) | 0.62, 0.62, 0.82 |

The scan ranged from 0.86 to 1.56 at 80 subscribers in other runs, so the gain in that row is close to the noise.

## Known limit of the injected throttle

A new primary learns the throttle's position from the relays that resume. If all relays restart during the same failover, the replayed minute is charged again, which is stricter than the fault's definition.

## Smaller batches

A relay's batches went from 4,096 to 512 records during the work on restart time. With 80 subscribers, `bench relay` then drained 0.74 to 0.95 million records a second, against 1.08 to 1.55 at 710d94c just before it on the same cores.

Varied by itself, alternately on four cores, the batch size explains most of that. First touches of heap memory explain much of the noise. Million records a second, as the median and range of six runs:

| Batch | Default heap | Heap touched in advance |
|---|---|---|
| 512 | 1.08 (0.95-1.43) | 1.66 (1.33-2.13) |
| **4,096**, restored | 1.45 (1.30-2.99) | 2.18 (2.07-2.47) |
