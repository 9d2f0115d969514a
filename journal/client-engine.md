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

Not built: merging reads of one key within a batch. At Zipf 0.99 about 15% of 128 keys repeat, an estimated gain of 5%, and the near cache absorbs them by default.

The benchmark had two faults. Its semaphore woke the caller at every reply. And the application had three or four CPUs, although each library is cheapest on one, where its threads wake each other without an interrupt: Lettuce fell from 5.2 to 4.4 µs, and our client from 3.7 to 2.9.

## Large values

With one connection per node, a 100 B read took 984 µs at the median beside the same client's 1 MiB reads, against 106 µs alone. A node now answers `LargeValue` above 32 KiB, and the client repeats the read on a second connection and remembers the key. The medians became 129 and 151 µs in one run, and 210 and 182 µs in another, whose p99 still rose from 1.0 to 3.0 ms. Fragmenting frames on one connection was not built, because the kernel's socket buffers would still queue them. Large reads have their own hedge threshold, and pings stay on the main connection.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A client short of CPU collapsed and stayed down. 97% of reads failed for a whole run, and in 15 s 418,156 leases expired against 24,528 stored fills. Each loop iteration started up to 65,536 reads, and a miss needs three iterations. | A half-scale flash sale on an overloaded machine | Start 256 operations per iteration, and refuse new ones while the backlog is 250 ms old. A smaller run on the same overloaded machine then recovered by itself. |
| A commit acknowledged just after a history change left the report to the session's next call. A token exported first hid the change. | Simulation (seed 122), and reading the code against the model | Such a commit fails with an unknown outcome. |
| That fix used up the session's one report. The application repeated the commit and never learned of the change. | A black-box recording of a PostgreSQL crash | A commit with an unresolved attempt leaves the session in the old history. |
| With the primary group down, all 355,825 refusals were 2 s timeouts. | `overload.json` | After 2.5 s without a probe reply, a read that needs one waits only 50 ms. |
| After a total cold start, reads timed out walking eight slow nodes that all refused. | `overload.json` | Go to an origin after 100 ms and two nodes. Send a restarted node no reads until it answers a ping. |
| A hot key whose database reads failed was retried at network speed: 7,524 reads in the stampede scenario. | `FailureScenarioTest` | A failed bypass read collects further callers for 50 ms before it reports. |
