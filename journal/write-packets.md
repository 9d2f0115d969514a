# Packets per write

## Problem

With 100 clients and 80 nodes, a connection carries about 17 reads a second. An invalidation waited 40 ms for a read to share a packet with, and half found none. Writes were a quarter of a load machine's packets, and each commit had its own packets at the leader.

## Invalidations

Simulated time, 80 nodes, and 10 clients with 1,400 remote reads and 250 writes a second each, uniform over 10,000 keys. A packet is what a client sends to one cache node in one instant.

| Design | Client packets per write | Database reads in 2 s |
|---|---|---|
| 31cc311: 200 writes/s at once to the serving node, the rest within 40 ms | 1.95 | 11 |
| The second copy within 100 ms, and ranks 3 and 4 within 400 ms | 0.99 | 10 |
| And only 25 writes/s at once | 0.62 | 72 |
| Kept: the same with 150 ms for ranks 3 and 4 | 0.68 | 76 |

The 400 ms had to go, because a node repairs a missing delete after 200 ms. The added database reads are of keys that the stream invalidates before the writer's value arrives. In the flash sale on 117 machines they did not show: 4.92 per 1,000 keys before and 5.04 afterwards, in one run each.

**One message per write, forwarded by the serving node, was calculated and not built.** That message alone costs about 0.5 packets per write, so forwarding could save the client 3% of its packets to cache nodes. Nodes send each other no reads to share packets with: 75,000 messages a second on 6,320 connections would need about 2 packets per write, and a node's crash would lose deletes for three others.

## Commits

While at least two calls to the primary are in progress, a commit waits for the time in which four arrive, but at most half of a commit's latency and 12 ms. A lone writer never waits, and 64 blocking writers lose 6% of their rate at most. The earlier rule began at 16 commits in progress, which a small client never reached.

## Together

`sale` on 117 machines, one run each of 0520518 and c3e1a90, which differ in other changes too: 1.38 and 1.20 packets per key on the load machines, and a median commit latency of 51 and 34 ms. The commits' p99 rose from 237 to 524 ms; the second run had load machines with up to 65% steal time.
