# What the late requests of the full flash sale are made of

## Problem

At scale 1 on one machine the flash sale met its read targets in one run of three, and commits sometimes stalled for 150 to 200 ms with no known cause (one-machine.md). Per-second figures were too coarse to say why.

## Method

Late requests from the clients' logs were grouped into episodes. Each was set beside GC and safepoint logs, per-CPU steal and disk counters every 100 ms, each thread's run and wait time every 500 ms, and later a timestamped system-wide `perf` recording. In the first run, 94% of the late reads fell in 142 episodes.

Every run below is a single one on a 32-vCPU AMD EPYC VM, with builds beside it at idle priority. The same code needed up to 25% more CPU in one run than in another, so only variants within one run compare closely. No run had a violation.

## Causes

| Episode | Evidence | Change |
|---|---|---|
| The two clients of one CPU group are late together | A collector, a compiler or a replica that is catching up runs in the group. Once, the runner's own compiler threads took 6.6 cores. | Background threads move to the spare CPUs, the runner has few of them, and replicas pause while they catch up. |
| All clients, for 0.6 s after a failover | Each handles 1,800 commit replies and 25,000 stream records in a few iterations. | The client interleaves and spreads that work. |
| One client, for 20 to 50 ms | Probably deoptimization: a smaller run logged one at the first contention on a `LongAdder`, and two on a `StampedLock`. | Those classes are loaded at start. |
| Commits, for 185 ms | A Ratis thread used 114 ms of CPU at the start of a collection, while flushes took 0.15 ms. Inferred: ZGC committed a 32 MiB page for an array over 256 KiB. | Log entries and snapshot blocks stay below 256 KiB. |
| Commits, for 220 to 360 ms at each collection during a snapshot | The heap target grew by 50 MiB a cycle, and the leader's threads were in the kernel, clearing fresh pages. | The target stays level under load. |
| Commits, for 143 ms when the invalidation throttle ends | The leader's loop was 89% busy while three relays drained 500,000 records each. | The feed pauses between batches while commits are pending. |
| Commits, for up to 281 ms | For 0.5 s disk writes took 10 to 20 ms instead of 0.3, while purged segments were being discarded. Seen in one run. | None |
| All clients and their generators, for 20 to 60 ms, once or twice a run | No pause in the JVMs and little or no reported steal. Probably the whole VM stops. | None |

Wrong guesses: that the commit stall was write-back of other files, and that cache nodes' collection pauses matter. The long ones belong to restarted nodes, which get few reads.

## Layouts

| On time, % | `sale` | `backlog` | `cache_restart` | `primary_crash` | `all_failures` |
|---|---|---|---|---|---|
| 1. All event loops on 24 CPUs, other threads anywhere (710d94c) | 99.965 | 99.902 | 99.902 | 99.844 | 99.880 |
| 2. Store, background threads and restarts on the other 8 | 100.000 | 99.968 | 64.5 | 96.5 | 99.817 |
| 3. Groups of five on 20 CPUs, the store on 7, restarts on 5 | 99.826 | 99.944 | 99.898 | 99.418 | 99.949 |
| 4. Store anywhere; warm compilers and restarts anywhere at idle priority (2aabe3f) | 99.985 | 99.946 | 99.893 | 99.975 | 99.963 |
| **5. Store anywhere; background threads on the 8, and restarts there at idle priority** (f53e2cc) | 99.995 | 99.997 | 99.986 | 99.987 | 99.972 |

Rows 4 and 5 also have shared memory and the client's and the store's changes, so they do not give the layout's own gain.

Row 2 halved the event loops' time in run queues, but restarts starved the store. Row 3 made a restart take 19 s instead of 12.

Row 4 was a wrong guess. A client's loop stopped for up to 300 ms while its generator ran and CPUs were idle, each time while that client was compiling. The likely cause is a lock held by the compiler thread at idle priority.

Confining the compilers from the first seconds made the run collapse for 80 s: all processes together need about 230 s of compilation. Each therefore moves only after a fixed amount of its own CPU time.

Variants alternated every 3 s in one run at 1.5 times the read rate. Medians of three or four intervals, for the loops and generators of nodes and clients:

| Variant | Running, cores | Waiting to run, cores |
|---|---|---|
| Groups of three, the store on the spare CPUs, slice 0.3 ms | 13.3 | 4.4 |
| **Slice 1 ms** | 12.5 | 3.8 |
| **The store on any CPU** | 13.0 | 6.9 |
| The store in the groups | 13.3 | 9.8 |
| Clients at nice -6 | 13.5 | 5.4 |
| Sixteen pairs, no spare CPUs | 12.3 | 5.9 |
| Clients on 16 CPUs and nodes on 8, in pairs | 11.6 | 5.6 |
| The same with one CPU per client | 11.5 | 7.8 |

The counts of late reads varied too much to rank them. The store stays unpinned, because on the spare CPUs any burst there fails the write condition.

## CPU per key

Variants side by side at full scale, in ms of event loop time per second and process:

| Variant | Unchanged | Changed | Kept |
|---|---|---|---|
| Cache node: shared memory instead of domain sockets | 93.9 | 75.7 | Yes |
| Huge pages, two runs | 80.2, 75.7 | 74.8, 72.6 | No |
| Default inlining | 80.2 | 79.3, with 2.4 times the compilation | No |
| 2 MiB young generation | 80.2 | 80.0 | No |
| No uncommon traps | 80.2 | 85.6 | No |
| Client: uncommon traps allowed | 275 | 258, with 1.5 times the compilation | No |
| Shenandoah and huge pages | 275 | 263, with twice the collector time | No |
| A heap of 1.3 GiB instead of 0.6 | 275 | 271, with half the collector time | 0.9 GiB |

A cache node's wake-up still costs about 100 µs with a flat profile. Half as many reads again, in the next run, raised the total from 19.9 to 20.5 cores, so wake-ups and writes set the cost, and reads hardly do.

## What is still late

Of four consecutive runs at 8f76c21, only the last, at read scale 1.5, met every condition (benchmarks-31cc311.md). It also had the least steal.

- Two missed read targets while the hypervisor took up to 9 and 12 cores.
- One had a commit stall of 274 ms. The disk was fast, page faults rose from 1,000 to 45,000 a second, and the members' resident memory grew by 50 MiB. The likely cause is a collection that ran long, so that the heap passed its previous peak and touched fresh memory. The heap is now touched in advance (store-stalls.md).

The stall at the end of the invalidation throttle stayed under 100 ms in all four.

## Commits at the end of a backlog

These runs followed, on two VMs. The second was on a slower host: its relays, whose work is fixed, needed up to 50% more CPU than on another day. None had a violation or a lost write.

| Commit, VM | Seed, read scale | Worst phase, % of reads on time | Missed | vCPU wait, s |
|---|---|---|---|---|
| 8b54d74, second | 11, 3 | 19.8 | Every phase | About 110 |
| 851d51c, second | 12, 2 | 36.2 | Every phase | Near 0 |
| db97ac2, first | 1, 1 | 99.980 | Nothing | 6 |
| | 2, 1 | 99.934 | Writes in `all_failures`, 99.89% | 201 |
| | 3, 1 | 99.076 | Reads in `recovery` | 107 |
| | 4, 1.5 | 99.439 | Reads in four phases, writes in three | 302 |
| | 5, 1.25 | 99.940 | Writes in `hot_keys`: a stall of 401 ms, not explained | 38 |
| a2f5d14, second | 6, 1 | 99.904 | Reads in `steady`, 99.945%; writes in `backlog`, 99.76% | 73 |

In the last six, the slowest commit of both `backlog` and `all_failures` took 122 to 203 ms. Commit replies shared the client's background queue with the near cache, which had begun to scan its whole table when a backlog ends. That is over 50 paced iterations. With a queue of their own (f262949), the slowest took 46 to 81 ms in three runs, and 115 and 305 ms in one with heavy steal.

Saturation sustains itself: late refreshes lower the near cache's share from 75% to as little as 40%, and the extra reads go remote. A client that refuses a read now tries its near cache first, which was not measured at this scale.

The last run had answers 2.0 and 3.6 s stale while cache nodes restarted, against under 0.9 s in the other unsaturated runs. That is within the promise, and was not traced.
