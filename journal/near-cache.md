# The near cache

[The hot-set feed](hot-set-feed.md) has since replaced the relay subscription, the polls, the refresher and the fence array below. 31cc311 has them.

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

## Edited keys that are also read often

Half of the writes following the reads costs the fed cache 12 points. The client now fetches an invalidated entry 75 ms later, while it is still frozen, if it has a recorded use to spend. The request waits for another message to the same node, so it needs no system call of its own, and a miss takes no lease. In simulated time, 90 s after the start, the local share rose from 58.9% to 71.7%, for 20 refreshes per 100 reads. The full-scale `sale` phase went from 58% to 71%, with 18.

When a hot entry expired, every read of it went remote until the first reply came, so slow nodes received the most load. The first of those reads now extends the entry by 37 ms.

## The designs on real processes

Four clients read 6,000 keys/s each from 12 cache nodes, with 250,000 rows and 6,000 writes/s, on seven CPUs of a busy VM. Each design ran three times in alternation, with no violation. CPU is that of clients, nodes and relays, as the median and range.

| Writes | Design | Local reads | p50, ms | Visibility p99, ms | CPU, µs per key |
|---|---|---|---|---|---|
| Uniform | Revalidating | 35% | 0.86 | 0 | 132 (128-135) |
| | Fed | 74% | 0.42 | 123 | 102 (97-117) |
| | Fed and refreshed | 77% | 0.45 | 81 | 113 (97-131) |
| Half follow the reads | Revalidating | 38% | 0.83 | 139 | 132 (130-134) |
| | Fed | 66% | 0.46 | 171 | 117 (114-123) |
| | Fed and refreshed | 75% | 0.47 | 128 | 123 (111-135) |

Wrong guess: that refreshing would save a fifth of the CPU. It saves none that these runs can show. It stays because a quarter fewer reads wait for a node when popular keys are edited, and writes are visible 40 ms sooner.

## Admission

Trace simulations of the policy alone, in hits per 100 reads. The frequency policy is a 4-bit count-min sketch, halved periodically, against the least used of four victims.

| 27,900 entries | Zipf 0.99 | Zipf 0.8 | Popularity shifts | Newest keys are hottest |
|---|---|---|---|---|
| Second miss and CLOCK | 82.4 | 62.1 | 73.3 | 73.3 |
| Frequency, slow aging | 82.9 | 62.7 | 70.5 | 46.7 |
| Frequency, fast aging | 81.5 | 59.6 | 74.9 | 66.7 |

Wrong guess: that a frequency sketch would gain several points. The actual weakness was a cache that a scan had filled, in which every other key needed two misses. A key read once may now replace another that was read once:

| 100,000 entries of 3 million, 25,000 reads/s after a scan | 0-20 s | 20-35 s | 35-50 s | 110-240 s |
|---|---|---|---|---|
| Second miss only | 58.6 | 65.9 | 68.1 | 74.2 |
| Every miss | 65.7 | 70.2 | 70.6 | 70.7 |
| Second miss, or in place of a key read once | 65.7 | 70.5 | 71.6 | 74.7 |

From an empty cache it gains at most 1.3 points.

## Eviction by reads per byte

Values in the flash sale range from 200 B to 16 KB, and CLOCK ignored their size. The victim is now the lowest of 16 consecutive elements in an array of reads per byte, and 16 bits per cell remember the counts of keys without an entry. The production table ran traces of 25,000 reads/s with the sale's writes and refreshes. Hits per 100 reads from 110 to 200 s (to 500 s in the last column):

| Policy | Zipf 0.99 | Zipf 0.8 | Popularity shifts | Newest keys are hottest | Equal sizes, 1M rows |
|---|---|---|---|---|---|
| CLOCK with speculative entries | 72.3 | 42.3 | 59.2 | 66.6 | 81.5 |
| Every key must beat the victim (4 candidates, decay 1/16) | 75.0 | 46.8 | 58.3 | 56.9 | 81.1 |
| A key read before is always admitted, decay 1/16 | 75.1 | 45.8 | 61.7 | 70.0 | 80.2 |
| **The same, decay 1/64** | 75.3 | 47.1 | 59.9 | 69.8 | 81.6 |

About 0.9 points of the first column come from allowing seven saved refreshes instead of three. From 35 to 50 s, when `sale` runs, the gain is only 1.4 points, because a client has by then read most of its entries once. For the same reason 40% more memory would gain only 1.2. Admitting first reads less readily cut admissions by a third and lost 0.2 points, which cost about the same.

## Admissions that gain nothing

That policy made `client_near_cache` 7% more expensive. With stable popularity, nine reads in 100 replaced an entry with one of equal worth. Each replacement takes about seven cache misses, and the collector then copies the value. A fixed rule that a key needs twice the victim's priority removed them and saved 4% to 6% of the CPU, but failed when popularity moved.

`AdmissionSampler` therefore decides at run time. Of the keys with less than twice the victim's priority, one in 16 is rejected and one admitted. The rest are admitted while the rejected keys are read again 1.5 times as often per byte as the victims. Hits / admissions per 100 reads, on the traces above:

| Policy | Zipf 0.99 | Zipf 0.8 | Popularity shifts | Newest keys are hottest | Equal sizes, 1M rows |
|---|---|---|---|---|---|
| A key read before is always admitted | 75.3 / 12.6 | 47.1 / 25.4 | 59.9 / 19.1 | 69.7 / 16.9 | 81.6 / 8.8 |
| It needs twice the victim's priority | 74.8 / 3.8 | 46.6 / 3.9 | 53.7 / 6.5 | 47.5 / 5.6 | 81.7 / 0.7 |
| **Sampled**, with the larger index below | 75.0 / 3.3 | 46.8 / 5.0 | 59.8 / 18.5 | 69.4 / 16.5 | 81.6 / 1.2 |

The first version marked its samples in the frequency history, which remembers a key for millions of reads. Nearly every sampled key was read again in that time, so a very hot rejected key scored no more than a cold victim. It passed the five traces, but a unit test with 3,000 entries and slowly moving popularity fell from 74.0% to 65.1% of hits. With a table of samples 256 times smaller, that trace has 73.6%.

## Waiting for memory

On the benchmark's VM, a dependent load took 19 ns within 1 MB and 200 ns within 4 MB: other guests leave no useful third-level cache. A hit loaded its bucket, its entry and its value one after another, which was half of the caller's time. A bucket now also refers to the key and value of its first entry, and has a one-byte tag, so a hit waits twice and most misses once. That saved 9% to 10% of all CPU per read. The index takes 13 bytes per bucket instead of 4, which costs 2% of the entries and 0.1 points of hits.

An earlier attempt (1939588) gained only 2% to 6%. It had no tag, so it also loaded the values of other keys. Loading the bucket before the session's floor, and the history cell beside the bucket at a reply, gained nothing.

Several keys take each step together. That cut the CPU of a `getAll` of 20 near entries by 30%. The first version of the tags was missing from those steps, and only `gateway_resp` showed it: its advantage was 1.00 and 1.04 without them, and 1.14 and 1.09 with them. Following the entry to its arrays gave 1.06 twice, and omitting the step for the headers 0.99.

## Polling the cache nodes during a backlog

While the relays lagged, each entry was fetched again every 150 ms, and when the backlog was skipped, all entries lost their proof. `backlog` had twice the remote reads of `sale`, and was the phase most often near its target.

Cache nodes stay current in a backlog, through the writers' deletes and the heartbeats. A busy client now asks each node every 75 ms for the fences above its positions. The request is stateless, so a restarted or replaced node needs no special case; the price is that a fence is sent two or three times, until a heartbeat passes it. A cursor into the node's fence queue would avoid that, but needs the node's identity across restarts. Sending unproven hints instead would have limited each entry to 4.5 s.

Two production clients, old and new, ran side by side with their generators at the full job's rates against 80 scripted nodes. One second of each of three runs:

| Local reads | Before | With polls |
|---|---|---|
| 3 s into a stalled stream | 37%, 37%, 37% | 73%, 72%, 72% |
| 1 s after it | 55%, 55%, 54% | 73%, 73%, 73% |

The client's own CPU did not fall measurably, since polls and refreshes replace the reads.

In the first run on real nodes, 5.7% of the backlog's first second was late. That was put down to every JVM loading and interpreting the polling code at once, without a profile. Clients therefore also poll every 2 s when there is no lag.

At full scale, one run each, local reads in `backlog` rose from 41% to 74%, the median latency fell from 2.0 to 0.5 ms, and visibility p99 rose from 163 to 173 ms.

One slot that could not be polled used to make the client start a new stream for all slots when the backlog ended. `recovery` then had 68% of local reads instead of 75%. The stream now resumes at the lowest recent position, after a background scan has detached the entries that are not proven that far. A stream start per slot would have needed another lookup in every hit.

## An overloaded client unsubscribed

Only answered reads earned stream records. A client whose reads failed for a few seconds therefore unsubscribed, and came out of the overload with twice the remote reads for 17 s. A run with a badly sized heap showed it. Failed reads now count.

## Longer reuse during a backlog: removed

Before the polls, a lagging stream left only revalidation. Commit 63d84dd reused entries for up to 3 s more while the stream lagged and over 1% of remote reads took 6 ms. In one pair of runs at 120,000 reads/s, the local share rose from 49% to 71%, but CPU per key fell only 6%, and 92.6% of reads were on time against 94.5% without it. Paced event loops cost about the same whatever they carry. At full scale it raised visibility p99 in `backlog` from 0.17 s to 2.1 s on a half-idle machine.

## Why not Caffeine

An earlier measurement on a million entries put a Caffeine hit at 1.55 µs of process CPU and a `ConcurrentHashMap` hit at 0.69 µs. Here only the event loop writes, most stream records look up absent keys, an entry must be detached before it leaves the table, and the simulator needs exact replay. A chained table does that.

A trial on top of c8dc38e, which is not in the history, replaced the table's index, admission and eviction with Caffeine, with maintenance on the calling thread. It was 474 lines shorter. `bench peers --comparisons client_near_cache --rows 300000` ran three times each in alternation: 1.86, 1.87 and 2.16 µs per read with our table, and 2.46, 2.38 and 2.40 with Caffeine, at the same 80% of local reads. Ours stays.

Fences are a fixed array indexed by key hash. Each cell has the fence of its last written key and one that its other keys share, so none is ever forgotten, and a false rejection only makes the entry a revalidating one.
