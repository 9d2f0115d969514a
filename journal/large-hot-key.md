# One key that fills its node's link

## Problem

A hundred clients each read one page of up to 1 MiB 200 times a second, and it is edited three times a second. A near cache of 7 MB refused any value over an eighth of its size. Each read without a current entry started its own transfer, and each transfer outlasted the hedge delay and was sent twice. Even one transfer per client and edit is 315 MB/s, on a link of 120 MB/s.

## Options

| Option | Result |
|---|---|
| Push it through the feed | Not built. Each hop would hold the fences behind it for about 70 ms. |
| Coalesce it on √N forwarding nodes | Not built. The total stays 315 MB/s, and ten nodes have bursts instead of one. |
| A client waits in proportion to its last transfer's time | Not built. To keep the link half idle with 100 clients, a lone client would wait 0.9 s too. |
| The node schedules the refreshes | Chosen. Only the node knows the demand, and it needs one number of state. |

`LargeValue` carries the time until the node's budget of 40 MB/s is free, at most 3 s. A client whose entry expired less than that long ago serves it until then, subject to the freshness rule. Any other read transfers at once. Concurrent reads of a key share one transfer, which is hedged only after 500 ms or a failed ping. A near cache admits a frequently read value of up to half its size. These parts were measured only together.

## Measurements

Simulated time, with a driver that is not in the repository: 16 nodes, 100 clients, 10,000 reads/s of other keys, and one first-in-first-out queue of 120 MB/s for all that a process sends. One run each; a row covers 3 s.

| Value | Version | Busiest node, MB/s | The key's reads, late at 10 ms | Other reads, late |
|---|---|---|---|---|
| 100 KiB | 31cc311 | 28 | 1.22% | 0.48% |
| | 5b6e277 | 26 | 0.002% | 0.03% |
| 1 MiB | 31cc311, b4d96b8 | The simulation exhausted its 3 GB heap | | |
| | 5b6e277 | 50 | 0.25% | 0.11% |
| 1 MiB that no client has yet | 5b6e277 | 94 | 4.2% | 2.5% |
| The next 3 s | 5b6e277 | 58 | 0.42% | 0.52% |

The node exceeds its budget because first reads and transfers after an eviction are not scheduled. An earlier run had 41 MB/s.

On one busy machine, with four nodes, three clients and 400 reads/s of the 1 MiB value beside the sale at scale 0.01, 99.989% of reads were on time, against 99.615% at 31cc311 (one run each). No real link was filled.

## Cost

Other clients see an edit of such a value up to clients × size / 40 MB/s later, and at most 3 s. Beyond about 115 clients of 1 MiB, the traffic grows again, by one transfer per client every 3 s.

## Values of tens of KiB

Without a near cache, each read of a value up to 32 KiB had its own transfer, so a hot one filled its node's link and every other reply queued behind it. A client now remembers 256 keys whose last value had at least 8 KiB, and their concurrent reads share one transfer. A link then holds one value per client and copy. For 100 clients and 30 KiB that is 25 ms at 120 MB/s.

Measured with four nodes, each behind its own first-in-first-out queue of 120 MB/s (`tc htb` on loopback), and a driver that is not in the repository. A hundred clients without a near cache read the hot key 12,000 times a second and others 3,000 times, and the hot key is edited three times a second. Each run measures 5 s on a busy machine.

| Hot value | Demand, MB/s | Other keys' p99, ms | The hot key's p99, ms |
|---|---|---|---|
| 1 KiB | 12 | 7.5, 13, 19 | 9, 14, 22 |
| 30 KiB | 370 | 15, 17, 25 | 13, 16, 30 |
| 64 KiB | 790 | 14, 14, 18 | 25, 26, 36 |
| 100 KiB | 1,230 | 16 | 29 |

No read failed. The queue grows with the number of clients, so by calculation 200 clients of 30 KiB reach 50 ms unless hedges avoid it.
