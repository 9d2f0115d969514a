# Delaying reads to share packets

## Problem

At 99% within 50 ms, each of 20 cache nodes served 34,000 reads/s, and each of 80 only 6,000. The load machines' own summaries separate two causes. Up to 10,000 reads/s per node, the median load machine had at most 0.6% late, and three or four of the 60 had 8% to 38%: slow hosts, of which a larger cluster has more. From 13,000 on, every load machine was late, and the cache machines were 84% to 93% busy. With 120 clients instead of 30, a connection has a quarter of the requests, and nearly each has its own packets.

## Options

Six 2-core cache nodes with 120 clients on 15 machines have the same rate per connection as 80 nodes. All clients switched between the variants together every 4 s, three times each, so that the variants had the same machines. Reads within 50 ms, in percent:

| Reads/s per node | 10,000 | 20,000 | 34,000 |
|---|---|---|---|
| Unchanged | 99.6-99.9 | 91.3-97.0 | 75.7-79.6 |
| No pings or suspicions | 99.7-100 | 93.8-97.0 | 64.7-77.9 |
| No hedges | 99.5-99.9 | 96.3-97.9 | 76.9-84.7 |
| No diversion from congested nodes | 99.7-100 | 91.9-97.1 | 45.9-78.0 |
| Delay of (p90 - 10 ms) / 2 | 99.3-99.9 | 99.8-99.9 | 99.1-99.6 |
| Delay of 0.6 (p90 - 3 ms) | 99.7-99.9 | 99.7-100 | 99.6-99.9 |

The suspects had been the pings and hedges, which was a wrong guess. A delay cut the median at 34,000 from 28 to 12 ms. At 10,000 it raised the median from 5.0 to 6.3 and 7.3 ms.

Not built: a proxy tier, whose own connections to 256 nodes are as sparse as the clients'; and UDP, which saves one packet of three.

## Decision

A delay that follows the p90 is unsafe as a default. One pause raises that estimate for over a second, and slow fills for a tenth of the reads would make all the others late. On sparse connections it buys nothing. `BatchDelayController` therefore integrates: the delay rises by 1 ms per 100 ms while the median and the p90 are both queued and batches are filling, and otherwise falls.

Its first version required a median queue of 4 ms. On four nodes with 120 clients it had 99.1% at 20,000 and 98.2% at 34,000, so the limit became 2.5 ms.

That version also took waits for a slow fill as queueing, and delayed a hot key's readers on an idle node. `HotKeyTest` failed on it. Pings, which never wait for a fill, must now be queued as well.
With both changes, the same small cluster had 99.3% at 20,000, 99.6% at 26,000 and 98.0% at 34,000, where the load generators themselves ran late.

## Sparse connections

With 100 small clients and 80 nodes, that controller ran with no fault and made 6% of reads late. A connection had 34 reads a second, so even 20 ms filled no packet. `ReadBatcher` replaced it. It waits only if the client's rate would fill packets, and it has the second hop that was dismissed above. On a grid, both hops have about √N connections per sender, so neither is sparse.

`read_ramp.json` on separate machines with TLS, 80 nodes and 100 clients, one run each, without and with it:

| Reads/s per node | Within 50 ms, % | Within 10 ms on load machines under 5% steal time | Their packets per key | Node µs per key | Reads forwarded |
|---|---|---|---|---|---|
| 4,000 | 95.8, 99.6 | 96.2, 95.5 | 2.36, 2.36 | 59, 61 | 5% |
| 6,000 | 96.2, 99.3 | 86.7, 89.7 | 2.17, 2.12 | 42, 44 | 8% |
| 8,000 | 95.6, 98.7 | 66.6, 72.5 | 2.08, 1.77 | 34, 36 | 23% |
| 10,000 | 95.1, 97.5 | 37.4, 47.3 | 1.98, 1.42 | 27, 30 | 39% |

Mean steal time was 9% in the first run and 7% in the second, so the hosts explain part of the second column.

In the flash sale it forwarded a fifth of the remote reads and gained nothing: 96.1% on time against 96.6% on the quiet machines, and 47% of listings against 61% on all, with more steal time. Those clients have about 200 reads/s per forwarder, so the minimum was raised from 150 to 250. The runs were not repeated with it.

Forwarding every multi-key read through one node was not built. It would save about a sixth of a client's read packets, but the listing would still wait for its slowest node, and for one more round trip.
