# The hot-set feed

The exchange among the nodes has since been replaced by [a tree](feed-tree.md).

## Problem

With 100 clients of 4,000 keys/s on 117 machines, a third of the keys were local in `sale`. Edits follow the reads, so a key is written three times for each read by one client. An invalidated entry was invalid again before its next use, and clients dropped the relay stream because it had six records per read. Every remote read costs about 2.5 packets, and a packet about 70 µs at each end of that network's tunnel.

## Design choices

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Tree | Every node gathers from its own group and from one member of each other group | √N aggregators would each send 40 MB/s on a two-core node, whose own readers would wait behind that. |
| Continuity | Self-contained segments, which repeat a fence until the range passes it | Sequence numbers send each fence once, but need an identity across restarts and a resynchronization at each change of reporter. |
| A dead owner | The next rank reports when it hears no better one | A subscriber that finds the second rank of 51 slots itself needs 40 more connections. |
| Fences in the client | None. The feed runs about 75 ms behind the nodes, so a fetched answer has nearly always reached the stream's position, and that alone allows attaching it. | The earlier fence table |
| Ranking | Clients sample all of their reads, and every rank of a slot sees the samples | Counting at the owner misses near hits, and leaves the next rank without statistics. |
| Which values | Each carries the smallest near cache and read rate that it repays, and the last node filters | One hot set for all clients is wrong for a gateway beside small processes. |

## Measurements

`flash_sale.json` with 1 million rows and TLS, one run each on the same machines. 0520518 also has the plain transport and the new routing, so only the local share and the traffic belong to the feed alone.

| In `sale` | 31cc311 | 0520518 | Echo with no cache logic |
|---|---|---|---|
| Local keys | 35% | 61% | 0 |
| Packets, bytes per key at the clients | 1.75, 1,389 | 1.38, 2,208 | 2.03, 1,409 |
| Within 10 ms | 64.7% | 84.0% | 33.2% |
| Within 50 ms | 98.2% | 98.3% | 89.8% |
| Client + node CPU per key, µs | 80 + 59 | 85 + 66 | 86 + 39 |
| Database reads per 1,000 keys | 8 | 5 | |
| Visibility p99, ms | 165 | 237 | |

Two load machines are missing from the 31cc311 column. In `backlog` the local share was 61% against 31%.

Wrong guess: that 40% fewer remote reads would save a quarter of the CPU, as the model said. The processes saved none. The generator, compilation and wake-ups do not shrink with the remote reads, a busier loop had batched more per wake-up, and the feed costs a node about 35 ms a second. The gain is in the packets, which is where the machines were saturated.

The local share is near what 7 MB allows. By estimate, pushing the values above 2.3 KB too would gain three points for 3 MB/s more per client, which is break-even. Moving memory from the nodes' second copies to the clients would gain four, but raise the database reads in each restart.

## What failed

- After a paused node timed out, a random choice of the next source could be the same node, with the 2 s allowance of a starting feed. A simulated pause then cost 8% of the local reads of 6 s. The previous source is now skipped, and a connection has 400 ms to open at first.
- After a gap, a slot's old stream still counted as current for 750 ms, which delayed visibility. It now ends at once.
- A load machine that is saturated, by compilation or by 45% of steal time, falls seconds behind in its feed, and sets the visibility p99 of the whole run. Sending it fewer values was rejected, because a value costs less than the remote reads that it saves.
