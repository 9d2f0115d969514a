# The steady CPU of clients and cache nodes

## Problem

In the marketplace's `sale` at scale 0.5, on a quiet 32-vCPU VM at 67b1c91e, the 12 clients with their generators took 5.8 cores, the 12 cache nodes 2.9 and the relays 0.3. They served 145,000 near hits and 56,000 remote keys a second.

All other figures are from scale 0.125 with 3 clients, so a client has its real rate. With 12 nodes it also has its real connections, and a node has a quarter of its load. Other jobs kept the load average between 20 and 135. Variants therefore switched every 2 s inside one run, and CPU figures are uncertain by about 2%.

## Census

Temporary counters in the transport, `perf stat` and `schedstat`, per process and second:

| | Client | Cache node at a quarter of its load | Relay |
|---|---|---|---|
| Event loop, ms | 190 | 75 | 35 |
| Context switches of the loop | 1,800 to 2,000 | 660 to 710 | 300 |
| Packets with requests | 1,350 to four local nodes, 780 to owners in other zones, 210 to replicas, 180 for reads after SQL writes | 25 refreshes | 65 probes |
| Packets with replies | | 550 | 66 |
| Other packets | 210 with only a fill | 37 deltas, 27 feed frames | 166 stream batches |
| Timers | 460 polls, 290 deadlines, 32 periodic | 87 | 101 |
| Hand-offs to the loop | 85 to 120 | None | None |
| Collector, ms | 34, for 50 MB allocated | Under 1 | 5 |
| Compilers after the first minute, ms | 8 to 15 | 5 to 15 | 5 |

Pings were 10 a second, and hedges 5. The client's loop spent 21% in `send`, half of it in waking the receiver, 15% in sleeping and waking, 10% in TLS, 10% in Netty, and 30% in our code, where no method had 2%. So background traffic is small, and about half of each loop follows the packets of reads.

## Changes

| Change | Its own effect |
|---|---|
| A poll is an entry of the deadline queue. | The 290 deadline timers had fired for calls that were already answered. A prototype that aligned them with the polls saved 7% of the switches and 3% of the loop. On a saturated machine, where timers share wake-ups anyway, the final change saved at most 1%. |
| A node reuses a zone filter for 1 s. | With four clients in a zone and a node's real entry count, filters took 11.6 and 11.8 ms a second before, and 3.8 and 4.2 after. The added age of a filter should misroute about 1% of the reads of zone copies; that was not measured. |
| The end of a node's warm-up changes no branch. | Three clients had 19 deoptimizations in `WarmUp`, most of them when the nodes were 90 s old. With cached bounds, twelve had 3, all at one rare branch, which was then removed. The compiler time saved was not measured. |

By extrapolation the first two and the deferred first fills below saved about 0.25 cores of the whole sale. No run at that size measured it, and what remains without the fills is less.

## Not kept

**Deferred first fills (33ef1ece, reverted).** With zones, an owner's first lease of a key without a recent write was deferrable, beyond 10 a second. That saved 3% of the clients' loops, 3% of the nodes' and 8% of the clients' switches. For reads that all miss, a simulated client sent 1.11 packets to nodes per read instead of 2.09. But a deferrable lease makes no other reader wait. A tester of the client had six clients read the same 6,000 cold keys, and counted 1.85 database reads per key instead of 1.03. The database is the scarcer resource, above all while the cache is cold. Test: `ZonedMissTest`.

| Option | Client's loop, of 191 ms | Node's loop, of 76 ms | Why not |
|---|---|---|---|
| Polls every 4 ms | 164 | 70 | About 0.6 cores in the whole sale, for another fifth of the deadline. [It lowered the on-time share](open-loop-batching.md#a-longer-delay-for-reads). |
| Replies are read only at multiples of 0.5 ms | 210 | 75 | The timed sleeps cost what the saved wake-ups did. |
| At multiples of 1 ms | 189 | 76 | The same |
| Only at polls | 161 | 73 | Each round trip takes 2 ms. |

| Option | Result |
|---|---|
| Encrypting and sending past Netty's pipeline | 2% of every loop, which does not pay for a second write path |
| Polling without the detector's measurements | No gain. The wrong guess was that they caused most hand-offs; 20 to 55 a second are outside the polls. |
| Huge pages for a node's heap and code | 6% in one side-by-side run, and nothing in another |

The first profile also showed 8% in regular expressions. That was the census itself.

## The bug fixes since ea6ee852

Both client libraries ran side by side against one cluster, three times for 14 s per row. Median µs of the caller and the event loop per key of 1 KiB:

| | ea6ee852 | With the fixes, the changes above and 33ef1ece |
|---|---|---|
| Near hit | 0.27, 0.28, 0.25 | 0.30, 0.27, 0.28 |
| `getAll` of 16 near hits | 0.20, 0.19, 0.14 | 0.18, 0.16, 0.15 |
| Remote, 128 in progress | 3.35, 3.11, 3.03 | 3.23, 3.13, 3.14 |
| Remote, one blocking caller | 8.7, 8.6, 8.3 | 9.9, 8.0, 8.5 |

The ranges overlap. The gateways' rows of `bench operations` varied tenfold on this machine, and decide nothing.

## What stands in the way

- **Packets follow the delay.** A client polls 500 times a second and has four local nodes, so it sends most of them a packet at each poll. Only a longer delay lowers that.
- **A fifth of the remote keys take a third of the packets.** They are a zone's first reads, 100 a second on each of eight connections, which no delay within the deadline can merge. [Only more memory](deltas.md) removes them.
- **A new connection discards the compiled I/O path.** The first TLS handshake after the start, such as a probe's failover after a stall of 100 ms, caused about 40 deoptimizations and 70 compilations in each client, and up to 120 ms of compiler time a second. The branches are Netty's. It happens once or twice in a process's life.
