# Overload of clients and cache nodes

## Problem

Above its highest rate the sale collapsed: 0.02% of reads were on time at 3.6 million a second, and the next phase still failed. `sale_capacity.json` at fe91e712 with TLS, 12 nodes and 12 clients on 32 vCPUs, one run. Threads are given as cores running + cores waiting in a run queue.

| Reads/s | On time | Generator's p99 lateness, ms | Callers | Client loops | Node loops | Clients' collectors |
|---|---|---|---|---|---|---|
| 400,000 | 99.8% | 4 | 2.3 + 1.5 | 5.5 + 1.5 | 4.4 + 1.5 | 0.6 |
| 1,800,000 | 69% | 64 | 6.2 + 6.4 | 7.5 + 3.8 | 4.1 + 4.6 | 2.1 |
| 2,400,000 | 25% | 676 | 7.5 + 10.2 | 7.0 + 4.5 | 3.5 + 5.3 | 3.9 |
| 3,600,000 | 0.02% | 2,020 | 7.4 + 11.9 | 5.9 + 4.7 | 2.7 + 3.8 | 4.9 |
| Then 400,000 | 30% | 1,970 | 6.1 + 8.4 | 6.3 + 4.0 | 3.2 + 3.2 | 4.6 |

The queue was in the callers, which waited for a CPU. Four effects each raised the cost of a read as the load rose:

1. **The client refused almost nothing.** It accepted remote reads until its event loop was 250 ms behind. In a smaller run, 1.5% of requests were refused while 64% timed out unsent. So the loop, the nodes and the collector spent their CPU on answers that were already late.
2. **The collector never paused.** Reads in progress survived collections, and the generator's heap did not grow with its rate.
3. **Batching switched itself off** whenever a caller's thread stalled ([open-loop-batching.md](open-loop-batching.md#stalls)).
4. **A refusal cost the generator more than an answer,** because `whenComplete` wraps it in an exception with a stack trace.

Wrong guesses: the feed kept up (81% to 83% of keys stayed local), and hedges stayed within their budget.

## Options

| Option | Assessment |
|---|---|
| Refuse behind any standing queue of a few milliseconds, as CoDel does | Not built. A caller with 5,000 reads in progress has such a queue and is not overloaded. |
| Shorten the event loop's queue after it was 250 ms behind (909d2c45) | No gain. It sees neither the sockets nor the nodes, and one pause starts it. |
| Newest first | Not built. With a fixed concurrency the oldest reads starve. |
| Let the generator drop overdue requests | Not built. It would hide the client's behavior. |
| A concurrency limit that follows latency, and ends after a second without a refusal | Failed. A cold start set it, the hypervisor kept the latency above the target, and so it refused nearly every remote read at 400,000 reads/s for good. |
| The same, but it expires after 3 s and never halves the throughput | Chosen, and [later removed](#removing-the-limiter). Refusals go on only if the queue grows again without the limit. |

Growth is what separates an overload from a burst, a pause, a slow network or a deep pipeline. The price is that the first limit needs 400 ms and a queue of 200 ms, and each later one 100 ms of late remote reads.

Two further conditions came from failures. On a network that had become slower, the count rose each time the limit expired, and so restored it for good; the latency must now grow too. And clients on hosts with 50% to 70% steal time refused up to 85% of their reads at a low load; a queue that shrinks to a quarter between stalls now does not count. Both have tests with a model of the queue.

The base latency first kept rising during an overload, by 0.24 ms a second, because every median then includes a queue. The tests ended after 9 s. In the model of the queue, from 8 to 38 s into an overload, only 40% to 44% of the capacity was on time. The base now stays fixed meanwhile, which gives 87% to 93%. No real run has measured that.

A path whose latency rises steadily has the same counts and latencies as an overload. In the model, a rise to 300 ms within 0.9 or 2.7 s made the client refuse most reads for one limit, and a rise within 27 s did not. The limit starts from the base latency and rises by a tenth per round trip, so the throughput stays far below half. Raising it at once to the measured latency was not built, because a stall would do the same in a real overload.

Near hits, commits and probes are never shed. A shed read still gets a near entry that passes the freshness rule.

## Result with the limiter

The four were fixed together, in 2fb721dc. One run each; the hypervisor took 0.2 to 5 cores.

| Reads/s | Before: on time, writes on time | After | After, with four nodes |
|---|---|---|---|
| 2,400,000 | 25%, 11% | 84%, 96% | 79%, 92% |
| 3,600,000 | 0.02%, 0% | 58%, 83% | 66%, 93% |
| 4,800,000 | | | 42%, 70% |
| Then 400,000 | 30%, 0% | 99.2%, 99.5% | 99.93%, 100% |

About 2 million reads a second stay on time at any higher rate. The callers still wait for a CPU, which the client cannot see, so most of the excess is late and not refused.

Three alternating runs at 594d01f8 confirm that on a quiet machine, where the next phase had 99.9% on time against 41% to 48%. **With 7 to 9 cores of steal time it still collapses:** the callers alone needed 9 cores and waited for 12 more, and 0.02% were on time at 3.6 million.

**The cost.** In that run the clients also refused 15% of requests at 400,000 reads/s, while their compilers took 5 cores; 2121c4d refused none and had more on time, 72% against 65%. On separate machines with 40% to 50% steal time, 1% to 4% of all reads were refused. A higher floor than half of the throughput, or shedding only while the event loop or a node is busy, should help. Neither was tried.

`overload.json` on PostgreSQL at scale 0.03, one run on ten shared vCPUs: `all_paths_throttled` had no error and no violation, with 92% of reads and 90% of writes on time, and `recovery_5` had 99.92% and 100%. The late writes were not diagnosed.

## Removing the limiter

The limiter is last in commit 570c0832. A client now refuses a read only at a fixed bound, as 2121c4d did: `maxPendingReadCount` keys in progress, or 250 ms of operations that its event loop has not started.

**No client can tell the cases apart by latency.** While a path's latency rises by a third of a millisecond per millisecond, replies arrive at three quarters of the request rate, exactly as from a node that is overloaded. Only the future differs. So each threshold refuses some reads that would have been answered, or starts too late to keep any on time.

| Reproduction | With the limiter | Without |
|---|---|---|
| Simulated: latency rises to 300 ms within 0.9 s | 46% of the reads fail | None |
| Simulated: a queue grows for a second and then drains | 19% fail | None |
| Three clients on 8 contended cores at 450,000 reads/s, stopped for 40% of the time in pauses of 20 to 150 ms; one run | 4.1% refused, 36.9% on time | 0.4%, at the 250 ms bound; 37.8% |

The same pauses on a quiet machine started no limit, so the refusals need a shortage of CPU as well.

**Wrong guess: that the limiter had ended the collapse.** It had landed together with three other fixes, and was never measured alone. Steps like those of `sale_capacity.json`, with TLS, 12 nodes and 12 clients on 32 vCPUs, in three alternating runs of 570c0832 and f7e2d4be. Steal time was at most half a core.

| Reads/s | On time with the limiter, % | Without | Writes on time with it, % | Without | Failed with it, % | Without |
|---|---|---|---|---|---|---|
| 2.4 million | 74.7, 80.3, 89.6 | 90.3, 94.8, 98.0 | 61, 95, 95 | 99.2, 99.8, 100 | 2.6, 0, 0 | 0, 0, 0 |
| 3.6 million | 55.9, 65.2, 54.8 | 45.6, 62.3, 56.5 | 68, 89, 81 | 55, 93, 88 | 8.9, 5.7, 5.7 | 5.4, 0.9, 1.3 |
| 4.8 million | 47.9, 35.4, 30.7 | 14.9, 34.8, 29.1 | 83, 62, 61 | 23, 63, 61 | 12, 11, 12 | 11, 5.8, 6.9 |
| Then 400,000, for 4 s | 99.5, 98.8, 97.8 | 92.8, 98.3, 97.5 | 99.9, 99.3, 98.6 | 93.4, 99.6, 98.9 | 0.1, 0.2, 0.3 | 1.3, 0.4, 0.7 |

Two of the three pairs are equal in an overload, and the first is worse without the limiter; that run had the most waiting for the host. The cause of the difference at 2.4 million was not found. The goal at 3.6 million is 53% on time, which is 80% of 2.4 million, with all writes on time. The reads meet it in two runs of three, and the writes miss it with and without the limiter. In these runs 86% of the keys are near hits, which no limit on remote reads affects, and they are late because their callers wait for a CPU.

**The trade-off is an overload of the cache nodes alone.** In `OverloadTest`, five simulated nodes get 1.5 times their capacity, and the database refuses the rest. The limiter served over 70% of the capacity within 10 ms. Without it almost no remote read is on time, the answers fall to about a third of the capacity because overdue reads are repeated, and recovery takes about 5 s. A `maxPendingReadCount` of 50, or 5 ms of the capacity, passes the limiter's test, so the builder now offers it. The default cannot be that low, because a slow network or a batch job needs thousands of reads in progress. None of the real runs above overloaded the nodes first.

| Also tried | Result |
|---|---|
| Start the newest reads first once the loop is 5 ms behind | 67.5% on time against 72.7% at 3.6 million, and 15% against 11% at 5.4 million (a quarter of the load on 8 cores, single runs) |
| A default bound of 4,096 | 54% and 5% in the same runs |
| Repeat no call to a node that is replying and no slower than the others | The simulated collapse came later and was deeper: a seventh of the capacity after 9 s, and no recovery in the next 5 |
| Tolerate unstarted operations for a quarter of the timeout instead of 250 ms | Not kept. It changes a released limit to avoid 0.4% of refusals in an extreme case. [Half of the timeout](cold-clients.md) was tried later, and reverted. |

## A report from the node, and a window

The node knows whether requests wait in its own sockets, which no client can tell from a slower path. `scripts/bench-node-overload` pins three nodes to one CPU, and first showed the collapse on real processes: 22% of the capacity at twice the load, and 17% at ten times. Reads still failed 10 s after the load had fallen.

The remedy has three parts, with one job each.

| Part | Decides | From |
|---|---|---|
| `BacklogMonitor`, in the node | Whether reads wait | The time that an iteration spends on reads, and input that a turn leaves unread |
| `ReadWindow`, for each client and node | How many requests are sent | The node's reports |
| `OverloadDetector` | Whether a waiting read is refused | The growth of the client's unanswered reads over 1.4 s, the wait of the oldest held read, and [trials](#ending-the-refusals) |

A report alone refuses nothing, because a batch job also keeps a node busy. Holding a read is harmless, so the window can start after 50 ms. Refusing one is not, so that waits for growth.

| Option | Assessment |
|---|---|
| The node refuses old requests | Not built. A refusal costs it about as much as a hit. |
| Report that the event loop is never idle | Not built. With many clients it stays busy on tiny batches, so every window would shrink to its minimum. For the same reason the first 40 µs of a turn do not count. |
| Report to every peer that knows the message | Not built. Some peers match replies by their order, so a flag in the get asks for reports. |
| Count all calls in progress against the window | Not built. Readers that wait for a slow fill would close it. It counts the requests after the latest one that has a reply. |
| Halve the window in each round trip with a report | Failed in simulation. On a path of 300 ms it fell below what the path holds, and 15% of the reads failed at half of the capacity. It now loses only the share that waits in the node, at least an eighth. |
| Choose between two full nodes by their latency, or skip a read within twice the latency of its timeout | With both, 6% of 12,000 concurrent callers timed out once. The choice now counts the waiting reads, and the margin is one latency. |
| Count held reads as awaiting replies | Failed on real processes. The scheduler then started no new read, and refused them as a saturated event loop. |
| Leave a held read with its node | Failed with cold nodes. Reads timed out while another copy was idle, so they now move. |

One run each, on 16 CPUs of a shared machine. The machine was busier during the first. Shares above 100% mean that the measurement of the capacity, with a fixed concurrency, was a low estimate. The benchmark now takes the highest rate of any phase.

| Load | Answered before | After | Failed reads 5 to 10 s after the overload, before | After |
|---|---|---|---|---|
| 2 times the capacity | 22% | 115% | 41,183 | 0 |
| 10 times | 17% | 117% | 7,937 | 0 |
| 2 times, with six nodes and values of 2 KiB | | 117% | | 0 |

While other processes took a third of the nodes' CPU and starved the clients, earlier builds of the fix answered only 25% to 64% at ten times the capacity. A node that was stopped for 1 s, and clients that were stopped for 1.5 s, failed no read at a fixed concurrency.

**The cost of a hit,** in CPU µs per key from `bench operations --value-bytes 1024`. These are the medians and ranges of five runs on the same shared machine, whose noise is as large as the differences.

| Call | Client before | After | Node before | After |
|---|---|---|---|---|
| `getAsync` | 3.6 (3.4-4.5) | 3.8 (3.5-4.2) | 1.4 (1.1-1.5) | 1.6 (1.5-1.9) |
| `getAllAsync` | 3.0 (2.4-3.4) | 3.2 (3.1-3.3) | 1.7 (1.2-1.8) | 1.7 (1.6-2.1) |

**What remains.** The first 1.4 s of an overload are late instead of refused. The window applies only after the first reports, so one burst can still fill a node's socket. Values above 32 KiB have their own connection and no window. A node whose network link is saturated looks like a slower path, and reports nothing.

**The limiter's tests.** `NodeBacklogTest` has each scenario of the deleted `ConcurrencyLimiterTest`, with the same bounds, on the real client instead of a model. Its capacity is a fifth of the model's, so the concurrencies are too. The scenario that expected wrong refusals is `OverloadTest.answersEveryReadWhileLatencyRisesSteadily`, which expects none.

## Ending the refusals

A refused caller can call again at once. So while a client refuses reads, a fixed number of callers looks like an arrival rate above the capacity, and [the refusals sustained themselves](bugs/refusals-outlasted-overload.md). Only a period without refusals tells the two apart.

| Option | Assessment |
|---|---|
| Let the overload expire, and detect it anew | Not built. Every read would be late for 1.4 s in each period. |
| Hold all reads in order during a trial | Not built. At ten times the capacity, the reads of the trial would all be late. |
| Put only the excess into a second queue, which is served last | Chosen. Fixed callers collect there, and the count stops growing. Other reads stay on time. |
| A trial schedule for each window | Not built. The count belongs to the client, so another window's refusals would look like growth. |
| Count only held and unread requests, to exclude misses | Failed in simulation. Reads of one key share a request, so the count grew while 12,000 fixed callers drifted apart. |

**The cost.** About 12% of a lasting overload's refusals come up to 300 ms late, and those reads count against `maxPendingReadCount` meanwhile. Callers that pause for well over 100 ms between calls still look like a rate during a trial.

In one run of the benchmark on six shared CPUs, the nodes answered 100% of their highest rate at twice the load, and 99% at ten times. No read failed from 5 s after either. The refusals' p99 was 475 and 1,447 ms, which includes the start of each overload.

## A slow primary

On separate machines, a primary whose origin was 750 ms behind still received 68,000 keys a second that it refused. A client backs off for 25 ms after a refusal, but sends freely until the first one arrives. `PrimaryReadWindow` bounds the reads in progress for a second after any refusal. In simulated time, with refusals after 300 ms, the primary received under 200 of 6,000 reads instead of 2,896. A backoff as long as the refused call took was not built, because it wastes capacity on a slow network.

In the same runs, 20% to 66% of forwarded reads missed the zone's copy and were sent again. Forwarding now pauses above 25%, about where it stops saving packets. Neither change has run on separate machines.
