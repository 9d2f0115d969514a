# A blocked caller uses the socket itself

## Problem

One thread that calls `get` in a loop cost 166 µs per read, client and node together, against Jedis's 86. The caller wakes the event loop and the event loop wakes the caller, and on a VM a wake-up costs more than the read.

## Options

| Option | Result |
|---|---|
| The caller runs the event loop while it waits | Rejected. It would run other callers' callbacks, and an application's thread that has used Netty's native TLS crashes if the client is unloaded. |
| A pool of sockets for all callers | A prototype was three to five times slower with 200 callers, because they no longer share packets. |
| **One caller at a time, on a second connection** | Chosen. The others use the event loop as before. |

The direct path decides nothing. It sends one request that cannot take a lease, and applies `FreshnessRule.accept` to a hit. A miss, a rejected answer or a reply later than the hedge delay starts an ordinary read with the original deadline. Every 20 ms the event loop publishes the nodes that the router would choose without deliberation, and offers the hits to the near cache. The path is active from 500 blocking remote reads a second, and pauses for 2 s when most calls fall back.

A late reply stays in the socket and is skipped by its call id. Closing the socket instead would cost a TLS handshake per hedge.

## Results

On a quiet machine without TLS, in two series of three alternating runs: 97 µs against Jedis's 85, and 98 against 97. So the ratio is 1.01 to 1.14, from 1.9. With 200 callers the client takes 21 µs against 35.

With TLS on a busy machine, one process alternated three times between `get` and `getAsync().join()`, which always uses the event loop. One caller's client CPU was 55-80 µs against 127-173. With 200 callers, 6% of reads were direct and the CPU was 3% to 12% higher, so the path now also pauses while more than four reads overlap each direct one. That rule was not measured. A pause and a kill of a node delayed no read by more than 15 ms.

## Costs

- A second connection per node, which closes after 10 s without use.
- A read of a node that has just stalled waits for two hedge delays. The next tick removes that node.
- A key enters the near cache up to 20 ms later.
- `getAll` and virtual threads gain nothing.
