# What limits the sale on one machine

## Problem

The goals were 99.9% on time at 2.4 million reads/s with 25,000 writes/s on 32 vCPUs, half the CPU of 2121c4d at 400,000, and the on-time share of 31cc311 in restarts of 80 nodes. All three are missed. [load-shedding.md](load-shedding.md) covers the collapse above the highest rate.

## Where the time goes

`sale_capacity.json` with TLS, 12 nodes and 12 clients at 2fb721dc, single runs. Threads are given as cores running + cores waiting in a run queue.

| Reads/s | On time | p50, p99, ms | All processes | Callers | Client loops | Node loops |
|---|---|---|---|---|---|---|
| 400,000 | 99.997% | 0.5, 3.5 | 14.8 | 1.9 + 0.9 | 4.6 + 0.8 | 3.7 + 0.7 |
| 1,800,000 | 96.4% | 0.6, 19 | 21.7 | 4.9 + 2.3 | 6.9 + 3.1 | 4.5 + 3.2 |
| 2,400,000 | 84%; in other runs up to 96% | 1.2, 72 | 23.8 | 6.5 + 4.1 | 7.5 + 3.7 | 4.4 + 4.0 |

**Late reads wait for a CPU while eight or more are idle.** At 2.4 million, 12 threads wait on average, and a client's loop is runnable 93% of the time. The guest kernel packs woken threads onto few vCPUs (`sched_vcpu_pack`). No lock, disk or protocol step shows in the waits. A node holds its exclusive lock for a quarter of its CPU time.

A further key costs a client 3.7 µs, down from 4.5. A near hit needs about three dependent cache misses, or 0.3 µs. A client's profile at 150,000 keys/s, with 85% local keys:

| Part | Share |
|---|---|
| The generator: drawing, comparing every byte, logging, and its own wake-ups | 25% |
| Near lookups, over half of it waiting for the session's floor and the entry | 19% |
| Sockets, TLS and wake-ups of the event loop | 17% |
| Remote reads: routing, decoding, admission to the near cache | 22% |
| Commits and the feed | 4% |
| Compiler, collector and the rest | 13% |

No method has over 5%. At 400,000 reads/s the same code is three to four times slower per key, because each wake-up finds the processor's caches cold ([wake-up-cost.md](wake-up-cost.md)).

## Changes

The shares are of a client's profile, before and after. The changes were not timed one by one.

| Change | Share |
|---|---|
| The generator's heap follows its allocation rate, about 1 KiB per key. This is the runner's gain, not the library's. | Collector 16% to 4%; with the next row, 3.9 to 0.9 cores at 2.4 million |
| A session's table of floors is reused instead of allocated again, and reads skip the floor of their prefix | The lookup's share did not fall |
| The watchdog scans arrays instead of a linked queue | 3.7% to 0.3% |
| Timeouts have their own queue, so a hedge timer does not sort them | About 2.5% to under 1% |

## Restarts of many nodes

`flat_popularity.json` at scale 0.06 with 50 nodes on 20 vCPUs, ten restarts of a quarter in one run. In the two seconds in which the JVMs start, 75% to 96% of reads are on time, and otherwise about 99%. The runner of 31cc311 hid those seconds by starting nodes at idle priority.

With TLS a start takes about 2.7 s of CPU under the profiler, of which the compilers have 41%. The first load then needs another 2 s of compilation. A warm-up before the first read would only move that work into the same two seconds, and a new node gets 1/32 of its reads anyway. So none was built. Only Netty's self-test for the admin port was removed (5% of a start).

An ahead-of-time cache that was trained with 50 times the reads and the optimizing compiler gained too little to adopt. One node at a constant load, two alternating runs, in ms of CPU a second:

| First three full seconds of service | Event loop | Process |
|---|---|---|
| Without replayed profiles | 301, 279 | 490, 460 |
| With them | 282, 269 | 510, 470 |
| Steady, for comparison | About 195 | About 220 |

### The untuned layouts again

Both workloads at scale 0.1, with 80 nodes and 16 clients on 32 vCPUs, in three runs of f7e2d4be. Percent of reads on time:

| Phase | f7e2d4be | f9cf006c and 53715282, on another host | 2121c4d | 31cc311 |
|---|---|---|---|---|
| `rolling_restart`, before the restarts | 99.974, 100.000, 99.952 | 99.993, 99.997 | 99.942 | 100.000 |
| During them | 98.1 (2.4 cores of steal time), 99.947, 99.82 | 99.916, 99.917 | 98.4 | 99.996 |
| `flat_popularity`, with lag and a restart | 98.38, 98.37, 99.26 | 99.32, 99.52 | 97.9 | 99.954 |

The last row looked like a regression, so 53715282 and cbac5e66 ran alternately with a quarter of that layout on 8 contended cores. They had 97.7%, 99.1% and 98.9% against 98.3%, 98.1% and 98.9%, with 5.3 to 5.8 cores against 5.4 to 5.7. That shows no regression, but could hide one of half a point.

**What stands in the way is the start of the JVMs.** In one such run, 70% of the phase's late reads fell in the three seconds in which a quarter of the nodes started. A start without TLS takes this CPU time in its first 3 s, as the median of three alternating starts, in ms:

| Options | Process | Event loop | Main thread | C1 | C2 |
|---|---|---|---|---|---|
| Those of f7e2d4be | 2,101 | 671 | 362 | 440 | 565 |
| Higher thresholds for C2, [since adopted](zone-return.md) | 1,701 | 695 | 366 | 422 | 163 |
| C1 alone, as `run` sets it for 80 nodes | 1,264 | 585 | 314 | 320 | 0 |
| C1 alone, with ten times the invocation threshold | 1,478 | 812 | 363 | 271 | 0 |

Twenty starts are therefore 25 s of CPU within about two, on a machine with 16 idle cores. The profile of a start has no large part: the configuration takes 8%, linking native functions 5%, and the placement 2%. The gap to 31cc311 remains.

## What failed

| Change | Result |
|---|---|
| A scheduler slice of 0.3 ms for the event loops, set from outside | 95.7% against 96.0% at 2.4 million, and 98.4% against 98.5% in the marketplace. In the restarts, 97.5% to 98.1% against 96.4% to 98.4%. |
| No [congestion delay](batch-delay.md) | 94.2% against 96.0%, with more steal time |
| A generator that wakes every 1 ms instead of 0.5 | 7% of a client's CPU at 400,000 reads/s, but no more reads on time |
| [A delay of 4 ms for reads](open-loop-batching.md#a-longer-delay-for-reads) | A fifth of the CPU at 400,000 reads/s, and nothing at 2.4 million |
| A second generator thread for overdue reads | Its p99 lateness fell from 27 to 18 ms, and the on-time share did not rise. It stays, because the limit should be the library's. |

**Wrong guesses** about the collapse with four nodes were their exclusive lock and a stalled feed. Four nodes now keep about 2 million reads a second on time in an overload, and recover at once.

## Not tried

- Several event loops per client. A loop is the first thread to saturate, but more threads would also wait more.
- Floors of reads shared by a process's sessions. Their lookups are 8% of a client with 1,667 sessions, partly hidden behind the entry's cache miss.
