# The client engine

## Threads

Everything runs on one event loop except the freshness check, so that a near-cache hit needs no hand-off. Probe samples are an immutable snapshot. A session's floors sit behind an optimistic lock, and most reads raise nothing and write nothing. Only the event loop moves a session to another history: a caller with an outdated snapshot could otherwise move it back and lose its floors.

Floors are indexed by key hash, in sessions and in tokens. A collision can only raise a floor.

`getAll` checks all of its answers again at the end, because an early one can expire while a slow key is awaited.

## Hedging

A fixed hedge delay spends the whole budget on a network slower than that delay. The delay is therefore 1.5 times a running 90th percentile, and at least 3 ms. In simulated time, with round trips of 2, 10 and 30 ms, under 2% of reads are hedged, and a paused owner still costs less than four round trips (`HedgingTest`).

A slow read does not show that its node is slow, since it may be waiting on a lease. A ping decides. Pongs stay out of the percentile: they come mostly from slow peers, which would raise the threshold until those peers looked healthy.

## CPU per read

The load is that of `client_remote` and `client_near_cache` in `bench peers`, on seven CPUs of a VM whose other CPUs were busy. One version varied by 25% from minute to minute, so each row compares alternating runs, and rows cannot be compared with each other.

The first profile put 40% of the client in wake-ups. On this VM, waking a thread on an idle CPU costs 15 to 30 µs on each side, and a batch of at most 128 reads needs three: caller, event loop and node. Most of the rest was cache misses, at about 200 ns each.

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| Deadlines in a list until the timer fires; calls in an array | Event loop, µs per remote read | 2.62 | 2.42 | yes |
| One clock reading per batch; no read lock | The same | 2.42 | 2.14 | yes |
| Submissions in an array, with their memory prefetched | The same, three CPUs | 1.85 | 1.63 | the array |
| That prefetching alone | The same, one CPU | 1.20 | 1.24 | no |
| A near read loads its floor, key and value together | Total µs, near cache | 1.68 | 1.56 | yes |
| Poll for commits every 2 ms while 16 are in progress | Writer's loop, µs per read | 0.26 | 0.13 | at 1 ms |
| Poll for reads every 0.4 ms | Total µs, remote, three CPUs | 3.66 | 4.54 | no |
| Take reads 0.1 or 0.2 ms after a reply | The same | 3.66 | 4.50, 4.14 | no |
| Take reads only at a reply | Total µs, remote, one CPU | 2.3-3.3 | 2.3-2.9 | no |
| Share equal preference lists between slots | Paired ratio, 50 runs | 1 | 0.98 | no |
| A timerfd in place of the `epoll_pwait2` timeout | The same | 1 | 0.97 | no |
| A striped hit counter, and samples chosen by hash | Million near hits/s on five threads | 7-10 | 30-32 | yes |

Wrong guess: that holding reads back would save wake-ups. A wake-up takes so long that the whole window already travels as one batch, and a timer is one more wake-up. It also halved the throughput with a near cache. Commits gain because they arrive one at a time and take milliseconds anyway.

Both clocks are still read in every call. A cached wall clock would miss a suspend, and a cached monotonic clock a backward step.

A second series used shared memory, and 35 to 60 alternating runs of 250 ms. The figure is the median ratio of total CPU per read in paired runs. Nine runs of 1 s were too few: two copies of the same code differed by 10%.

| Change | Load | Ratio | Kept |
|---|---|---|---|
| Reads of one key in a batch share a request | Remote | 0.95 | yes |
| + an 8 KB table of slot owners, a bit filter before a large session's floors, and no near lookup without a near cache | Remote | 0.87 | yes |
| Both, and popular entries first in their buckets | Near cache | 1.00 | yes |
| A second array with each bucket's key and value, to load them beside the entry (1939588) | Near cache | 0.94, 0.95, 0.98 | later, with a tag per bucket |
| Poll for commits every 3 ms instead of 1 | Near cache | 0.94 | at a quarter of their latency |

The whole client at 80d0f70 against that of ec01445, on the same transport and servers, had a ratio of 0.92 for remote reads, and **1.07 with a near cache** in both of two pairs. The rows above start after the new eviction policy, the background queue and the fence polls, which were not timed on this load. The cause was [the eviction policy](near-cache.md#admissions-that-gain-nothing).

Wrong guess: that sharing requests would save the 15% of reads that repeat in a batch. They are the cheapest reads, since their entries are in the node's CPU cache.

What remains of a remote read's 3.7 µs is 2.2 in the client, 1.4 in the node and 0.1 in the relay. Wake-ups were about a third of the client's samples and a quarter of the node's, and waiting for memory two fifths of the node's. A third of Lettuce's cost, about 1.8 µs, is little more than the node alone takes. With a near cache, the caller's thread alone takes 0.7 of 2.0 µs, half of it waiting for the entry, and a quarter of Lettuce's cost is 1.0.

None of this changed the CPU of a flash sale's client: its event loop took 258, 237 and 280 ms a second before, and 266, 246 and 283 afterwards, side by side and with 6% more refreshes. It handles seven reads per wake-up with cold CPU caches, a third of its time is in the kernel, and no Java method has over 4%.

### A budget per read

A third series used 15 to 70 alternating runs of 120 to 300 ms, without the compiler threads' time. Two copies of one version usually differed by 4%. The profile at 8b54d74, in percent of the application's samples outside the compiler:

| Part | Near cache | Remote |
|---|---|---|
| Waiting for the bucket, entry, value and session floor | 28 | 5 |
| Kernel time of the reading client, nearly all wake-ups | 11 | 33 |
| The writing client | 11 | 12 |
| The benchmark's own keys and checks | 9 | 8 |
| Admission, eviction and collection | 10 | 0 |
| Decoding and copying values | 4 | 9 |
| Clock reads | 3 | 4 |
| Routing, encoding, futures, deadlines and the rest | 24 | 29 |

| Change | Load | Ratio | Kept |
|---|---|---|---|
| [Fewer admissions](near-cache.md#admissions-that-gain-nothing) | Near cache | 0.94, 0.95 | yes |
| [Two dependent loads per hit](near-cache.md#waiting-for-memory) | Near cache | 0.91, 0.91 | yes |
| Start and send new reads between the replies of a large batch | Remote | 0.92, 0.94, 0.90, 0.98 | yes |
| Read at most 32 or 64 KiB per turn instead | Remote | 0.99, 1.06 | no |
| Load a batch's floors and slot owners in one pass | Both | 0.95 to 1.05 | no |
| For comparison: 1,024 reads in flight instead of 128 | Remote | 0.74 | |

The whole client against that of 8b54d74, on the same servers, had a ratio of 0.86 with a near cache. For remote reads it had 0.90, 0.91 and 1.03 over shared memory, and 0.94 over TCP. The process with 1.03 also gained no read rate, for an unknown reason.

Client and node used to sleep in turn, each while the other handled all 128 reads. Overlapping them raised the read rate by a third. It saves few wake-ups, but the relay and the writer, which wake at fixed intervals, cost less per read.

The last row bounds what any design for fewer wake-ups can gain: a quarter, where the target needs a half. The rest is spread thinly, and most of it waits for memory.

`BackgroundQueue` and `OperationScheduler` both work in parts and yield with a timer of zero delay. They were not merged. One sizes its parts by cost and backlog so that it always catches up. The other has a fixed size and refuses new work when it falls behind; giving it the first rule (f6c8852) was reverted.

## A blocking read

Nine tenths of a lone `get` were kernel time for three wake-ups: of the event loop by the caller, of the loop by the reply, and of the caller. The loop now releases a lock while it sleeps. A caller that finds it asleep, with no other read in progress, starts its own read and writes the request.

| Threads calling `get` | Client CPU before, µs | After | Also with other reads in progress |
|---|---|---|---|
| 1 | 192, 201 | 146, 162 | The same design |
| 4 | 169, 109 | 171, 115 | 171, 107 |
| 16 | 59 | 55 | 53 |

The last column gains too little for its risk: a caller that is preempted with the lock would delay the replies of others. Two further designs were not built. If the caller also received the reply, other calls' dependent actions would run on an application's thread. A socket per calling thread would multiply the nodes' connections.

Under about 300 remote reads a second nothing is saved, because each read must still wake the loop to arm its hedge timer. The request is then sent before that wake-up.

## The second after a failover

At full scale each client had about 1,800 commits and 25,000 stream records waiting when the new primary appeared, and handled them in iterations of up to 82 ms. That made 9,400 reads late.

- Resends, commit replies and invalidations now take about 0.3 ms of each iteration.
- A probe that had waited for the election made the stream look 800 ms late, so near entries were not preferred. Lag now counts from just before the probe's reply.

With both, 5,800 reads were late. They came from groups of CPUs that three times the usual write rate saturated, so resends are now spread over 1 ms per waiting commit beyond 64. Fewer retry every 5 ms, where they used to wait up to 200 ms after the new primary was known.

The first revalidation and the first substitute read each made the JVM discard compiled code of the read path, because a class was not loaded or a lambda not linked. `FailurePaths` loads such classes at start-up. Against scripted nodes, killing 20 of 80 still made 56 to 83 of a client's reads late, against 51 to 125 before.

In the next full run, 0.29% of the reads in the failover's second were late, against 1.6% and 2.4% in two runs before these changes. The store's failover had changed too.

## The second after cache nodes are killed

Wrong guess: that deoptimization made this second late. A timer on the event loop showed one or two iterations of 10 to 20 ms, in which Netty closed the 20 connections with interpreted code. The loop now handles one hang-up per poll. Side by side, a client's late reads went from 156, 88 and 135 to 161, 33 and 43.

The first close still takes about 8 ms, while two Netty classes load and two lambdas link. Each failed reconnection takes about 0.6 ms.

The benchmark had two faults. Its semaphore woke the caller at every reply. And the application had three or four CPUs, although each library is cheapest on one, where its threads wake each other without an interrupt: Lettuce fell from 5.2 to 4.4 µs, and our client from 3.7 to 2.9.

## Large values

With one connection per node, a 100 B read took 984 µs at the median beside the same client's 1 MiB reads, against 106 µs alone. A node now answers `LargeValue` above 32 KiB, and the client repeats the read on a second connection and remembers the key. The medians became 129 and 151 µs in one run, and 210 and 182 µs in another, whose p99 still rose from 1.0 to 3.0 ms. Fragmenting frames on one connection was not built, because the kernel's socket buffers would still queue them. Large reads have their own hedge threshold, and pings stay on the main connection.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A client short of CPU collapsed and stayed down. 97% of reads failed for a whole run, and in 15 s 418,156 leases expired against 24,528 stored fills. Each loop iteration started up to 65,536 reads, and a miss needs three iterations. | A half-scale flash sale on an overloaded machine | Start 256 operations per iteration, and refuse new ones while the backlog is 250 ms old. A smaller run on the same overloaded machine then recovered by itself. |
| A commit acknowledged just after a history change left the report to the session's next call. A token exported first hid the change. | Simulation (seed 122), and reading the code against the model | Such a commit fails with an unknown outcome. |
| That fix used up the session's one report. The application repeated the commit and never learned of the change. | A black-box recording of a PostgreSQL crash | A commit with an unresolved attempt leaves the session in the old history. |
| A saturated client refused reads without trying its near entries. | A flash sale at twice the read rate | Such a read gets an entry that passes the freshness rule. |
| With the primary group down, all 355,825 refusals were 2 s timeouts. | `overload.json` | After 2.5 s without a probe reply, a read that needs one waits only 50 ms. |
| After a total cold start, reads timed out walking eight slow nodes that all refused. | `overload.json` | Go to an origin after 100 ms and two nodes. Send a restarted node no reads until it answers a ping. |
| A hot key whose database reads failed was retried at network speed: 7,524 reads in the stampede scenario. | `FailureScenarioTest` | A failed bypass read collects further callers for 50 ms before it reports. |

## What was removed

For small clients on separate machines, a packet costs tens of microseconds, and the gains above of a few percent of 3 µs do not pay for their code. These went, and were not timed again; 31cc311 has them all: blocking reads sent from the caller's thread, `FailurePaths`, polling for commits, one clock reading per batch, the array of calls, the intrusive heap of deadlines, and sharing a request among reads of one key. The last returned in 1a7058e.

## A blocked event loop

Timeouts ran only on the event loop, so one blocking dependent action suspended them all. An error thrown while a batch started also left the rest of the batch, and every later call, unstarted.

`CompletableFuture.orTimeout` takes a lock per call and completes all futures on one shared thread, which the next blocking action would stop. `CallWatchdog` costs one enqueue per remote call, and fails each overdue future on a thread of an unbounded pool.

## Lincheck

The first tests passed although nothing was checked. Lincheck takes an object that only a lambda captures to be thread-local, and never switches threads at it. A control that must find a known race showed this; the tests now publish their state in a static field.
