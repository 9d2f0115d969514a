# JVM options and node start-up

## Problem

A restarted cache node should serve within 1 s, and hundreds of nodes should fit on one machine. With plain
options, 20 cache nodes started together on 16 cores needed 4.7 to 5.8 s and about 3 s of CPU each.

All figures are from a 32-vCPU AMD EPYC VM shared with other jobs, at load averages of 30 to 290. Wall times
are therefore noisy, and only rows of one table, which were run alternately, are comparable.

## The store's initial heap

The first `up` of 11 nodes took 17 s. The first guess, slow elections or fsync, was wrong: the Raft log showed
nothing for the first 9 s. ZGC was committing its default initial heap of 2 GiB in eight JVMs at once. First touch
of memory costs 0.7 s per GiB on this VM, and 4.4 s with transparent huge pages. The ZGC roles now start at 128 MiB.

## The ahead-of-time cache

Twenty nodes on 16 cores, three runs:

| Options | All ready, s | CPU each, s | PSS, MiB |
|---|---|---|---|
| No cache | 4.7 to 5.8 | 2.9 to 3.6 | 74 to 78 |
| Cache trained on a whole in-process cluster | 3.2 to 3.5 | 2.2 to 2.3 | 91 to 93 |
| The same with `ArchiveRelocationMode=0` | 3.1 to 3.5 | 2.1 to 2.3 | 72 to 74 |

A class initialization log showed about 0.5 s of a 1.2 s start in jar signature verification. The training run had
generated certificates, so the cache held Bouncy Castle classes, and the JVM loads every recorded class at start.
Training now records a real cache node process, with the other roles in a second JVM: about 4,000 classes instead of 6,300.

One node alone, seven runs, before nodes copied their slots from peers:

| Options | Ready, median s | CPU, s | Kept |
|---|---|---|---|
| Cache trained on the node alone | 0.72 | 1.54 | Yes |
| `ArchiveRelocationMode=0` | 0.72 | 1.58 | No: it saves 19 MiB but gives up the archive's address randomization |
| No Bouncy Castle on the class path | 0.70 | 1.51 | No |
| Netty's JFR events off | 0.72 | 1.51 | No |
| `-AOTReplayTraining` | 0.70 | 1.30 | Later; see below |
| Compiler threads at nice 19 | 0.76 | 1.17 | At first; see below |

## What remains

Of the 0.56 s until a node listens, 0.15 s is JVM start, 0.13 s opening jars and the logger, 0.19 s Jackson binding the
configuration (generating annotation proxies and method handles, which the cache does not hold), and 0.09 s Netty and native
memory. Native reflection accessors and higher compilation thresholds gained no wall time. A hand-written configuration
parser and a single jar were not tried.

Twenty nodes at once on one machine miss the 1 s target. They are bound by CPU: 1.1 s each even with C1 alone.
`/readyz` now also waits for the copy from peers, which starts after 0.6 s; the same node then took 1.4 to 1.5 s.

## The JIT's total work

At full scale on a machine with 4 to 7 cores taken by other jobs, the flash sale never left its warm-up: 50% on time in `sale`. Per-thread statistics showed the cache nodes' compilers at 5 cores for three minutes, 12 s per node, with their queues still full. Three earlier choices were wrong.

- **Compiler threads at nice 19.** That includes C1, so code stayed interpreted. A starved compiler thread also held up safepoints, for up to 1 s. In a C echo benchmark with 40 spinning processes, spinners at nice 19 made 18% and 34% of requests late, against 5% at normal or idle priority.
- **Replayed training profiles.** With a cache trained under C1 alone, a node that was allowed C2 never used it: the profile appears to cap each method's tier.
- **Thresholds at 0.3.** A node compiled 3,700 methods with C1 and 500 with C2 before the load began.

Variants side by side in one cluster, five nodes or two clients each at the full per-process rates, with 5 to 9 cores stolen by the hypervisor. Compare within a table only.

| Cache node, C1 only | Event loop, ms per second |
|---|---|
| Unchanged | 168 |
| Huge pages | 148 |
| Deeper C1 inlining | 152 |
| 3 MiB young generation, tenuring threshold 1 | 154; median pause 1.0 ms instead of 2.5 |

In the next run the three together gained only 4%, so huge pages and C1 inlining were dropped. The young generation became 6 MiB on crowded hosts, for its pauses.

| Cache node | Event loop, ms per second | C2 time in the first minute, s |
|---|---|---|
| C1 only | 144 | 0 |
| C2, no replay | 88 | 4.5 |
| C2, no replay, less inlining and loop optimization, thresholds at 0.3 | 84 | 2.3 |

| Client | Loop and generator, ms per second | C2 time, s | Kept |
|---|---|---|---|
| ZGC | 570 | 4.9 | Yes |
| Less inlining | 590 | 2.5 | No: 16 clients finish compiling within the warm-up |
| Generational Shenandoah, huge pages | 565 | 9.7 | No |

G1 with huge pages and an 8 MiB young generation saved 11% in another run, but paused for 7 ms at the median.

Compiler time from a node's start until it was ready, one run each:

| Options | C1, ms | C2, ms |
|---|---|---|
| Thresholds at 0.3 | 645 | 1,808 |
| + less inlining | 580 | 1,141 |
| + default thresholds | 467 | 603 |
| + higher C2 thresholds (kept for crowded hosts) | 473 | 189 |

The main thread needed about 420 ms in each. Excluding start-up packages from compilation saved 140 ms of compiler time and added 100 ms to the main thread.
