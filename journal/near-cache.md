# The near cache

## Problem

With 80 cache nodes and 16 clients on one machine, a read that leaves the process costs about 50 µs at the node and 40 µs in the client's event loop, nearly all of it system calls and cold CPU caches. At 400,000 reads/s that is 36 cores. Batching cannot remove it, because each of the 1,280 connections carries only 300 reads/s. Most reads have to stay in the process.

## Options

A near entry needs a `validThrough` that keeps up with the staleness floor. There are two sources for it.

- **Revalidating.** Serve an entry for a short time, then fetch it again. The 250 ms goal for visibility limits that time, not the five-second bound. It needs no stream.
- **Fed by invalidations.** Subscribe to every slot and keep fences, as a cache node does. Every client then receives every write.

A third choice applies to the fed cache: whether an invalidated entry is dropped at once, or served a little longer, frozen at the position proven before the write.

The production engine ran in simulated time against an always-current node: 3 million rows of 1,166 bytes, Zipf 0.99 reads, 25,000 writes/s and 130 MB of near cache. The table gives the share of reads answered locally in the 15 s after 30 s of warm-up. `NearCacheSettings` selects each variant.

| Design | 25,000 reads/s, uniform writes | 25,000 reads/s, half of the writes follow the reads | 4,000 reads/s, the same writes |
|---|---|---|---|
| Revalidating after 150 ms | 37.3% | 37.2% | 25.7% |
| Fed, dropped at once | 69.7% | 52.5% | not run |
| Fed, frozen for 150 ms | 69.7% | 57.8% | 36.3% |
| Stream records per read, when fed | 1 | 1 | 6.25 |

The real cluster agrees: 58% of keys were local in the `sale` phase at full scale, with a visibility p99 of 178 ms.

## Decision

Both, chosen by each client at run time. The stream gains a busy client 20 to 32 points. But 1,000 clients and 250,000 writes/s would need 250 million records a second from the relays. So each key read earns a client two records, and it unsubscribes for 10 to 30 s when it has spent them. The total fan-out is then at most about twice the total read rate. An entry without a stream falls back to revalidation, on the same 150 ms field that freezing uses.

The first version capped the saved credit by the last half second's earnings. One idle moment then ended the subscription, and every entry had to be fetched again. Credit now survives a pause.

## Why not Caffeine

An earlier measurement on a million entries put a Caffeine hit at 1.55 µs of process CPU and a `ConcurrentHashMap` hit at 0.69 µs. Here only the event loop writes, most stream records look up absent keys, an entry must be detached before it leaves the table, and the simulator needs exact replay. A chained table with CLOCK eviction does that in about 130 lines. The two were not compared inside the client.

Fences are a fixed array indexed by key hash. Colliding keys share the higher fence, so none is ever forgotten, and a false rejection only makes the entry a revalidating one.
