# The return of a zone

## Problem

`zone_return` is the marketplace's worst phase on one machine: 94% to 98% of reads on time at scale 0.5, against a target of 99.9%. [An earlier profile](main-job-profile.md#the-return-of-a-zone) blamed the starting JVMs, without saying which. All figures below are from a quiet 32-vCPU AMD EPYC VM with 12 nodes, 12 clients and TLS, unless they say otherwise.

## Each role alone

One run of 681c5cc5 lost and restarted one role of the zone at a time. The last row is another run. The target allows 30 ms of late traffic in the phase's 30 s.

| What returns | Late reads per thousand, second by second | Late traffic, ms |
|---|---|---|
| One relay | 1, 4, 0 | 5 |
| Two standbys and their origins | 45, 3, 1, 3, 1, 0 | 55 |
| Four cache nodes | 13, 9, 35, 12, 5, 4, 2, 3, 2, 1 | 90 |
| Four clients | 14, 1, 8, 4, 6, 3, 2, 1, 0, 0, then 168, 14, 12, 6 | 250 |
| All together | 189, 101, 166, 158, 106, 101, 80, 73, 46, 17, then 272, 136, 98, 46, 23 | 1,700 |

Three of the four roles exceed the allowance by themselves, and together they cost four times their sum, because they saturate the machine.

| CPU time in the first 10 s, s | Compilers | The rest |
|---|---|---|
| Four clients, with the runner's code | 17 | 19 |
| Four cache nodes | 14 | 15 |
| Two origins | 5 | 7 |
| One relay | 2 | 3 |
| Two crash recoveries | | 16 |
| The surviving JVMs, above their usual compilation | 9 | |

That is 11 cores on top of the 19 that serve the reads. About 55 threads wait for a core, against 9 just before.

## Options

One start with TLS and no traffic, on eight cores of a busy machine. Two runs each, in seconds of CPU:

| Option | Origin | Relay | Cache node | Kept |
|---|---|---|---|---|
| Before, without the store's thresholds for C2 | 4.7, 4.8 | 3.2, 3.4 | | |
| Default thresholds for C1 too, instead of 0.3 times those | 3.9, 3.9 | Had them | Had them | Yes |
| + the ahead-of-time cache | 3.0, 3.0 | 2.4, 2.5 | Had it | Yes |
| + the serial collector, whose cache also holds linked lambdas | 2.3, 2.3 | | Had it | No: these roles keep a log in the heap, and a full collection would stop the stream |
| Another series, with the two kept options | 2.6, 2.8 | | 1.9, 2.6 | |
| + no C2 for 13 packages of start-up code | 2.4, 2.7 | | 1.9, 2.3 | No |
| + C2 thresholds three times as high instead | 2.4, 2.6 | | 1.8, 1.8 with both | |
| + C1 only | 2.1, 2.1 | | | No |

**Wrong guess:** that C2's work on start-up code was most of the cost. A compilation log showed 0.1 to 0.5 s for single methods of elliptic curves and class generation, but those were wall times on saturated cores.

Origins share the relay's cache file, because training needs no PostgreSQL server that way. The JDBC driver's classes are therefore not in it. The built-in store keeps its options.

## The client's warm-up

It was meant to run a round every millisecond, but each round waited for its replies. A counter in a restarted client, on eight saturated cores, one run each:

| Warm-up | Rounds | Remote hits | Near hits |
|---|---|---|---|
| Sequential rounds | 76 | 208 | 2,660 |
| Overdue rounds sent together, up to 16 | 449 | 1,297 | 15,758 |
| **Up to 128 calls in progress** | 1,184 | 2,411 | 37,273 |

The first probe took 1.6 s of the 3 s, behind the TLS handshakes of a cold JVM. In another run it exceeded the call's timeout of 2 s, which ended the warm-up before any read, and 20,000 reads then failed. The probe is now repeated until the warm-up's own timeout.

## On the whole machine

Each run lost the zone twice for 5 s, and scored the first 17 s of each return, so the shares are lower than the workload's. The first return follows the warm-up directly, while all JVMs still compile. The variants alternated.

| Variant | On time in the two returns, % | Failed, % | Compilers of all cache nodes in 10 s, s | Their other threads | Relays and origins |
|---|---|---|---|---|---|
| c15322be | 88.8, 95.1; another run timed out while the new VM was still slow | 0.30, 0.17 | 18.7, 15.4 | 37.0, 39.7 | 34.8, 32.4 |
| + the relays' and origins' options, and the warm-up | 82.6, 90.5; 89.5, 94.7 | 0.08 to 0.55 | 14.9 to 17.3 | 33.1 to 39.3 | 30.0 to 32.4 |
| **+ C2 thresholds of cache nodes three to five times as high** | 93.2, 96.6; 91.6, 96.2 | 0 to 0.06 | 11.6 to 13.8 | 38.6 to 41.8 | 32.4 to 33.3 |

The middle row saves about 2 s of CPU and shows **no gain in the share on time**. Its first run followed the one that timed out, and its standbys took a fifth more CPU. The thresholds remove about a quarter of the late reads. They hardly change the total, because profiling code runs for longer. Why reads gain was not established: a plausible cause is that a node's compiler no longer competes with its own event loop, which has the same scheduling group.

## Compiler options by total CPU time

One node of each role per zone, at 8,000 to 11,000 keys/s per zone, on a busy machine. The first 10 s are from one restart each, beside six with the present options. The later figures compare the three zones' nodes in one run, from about 55 to 100 s after their start.

| Option | CPU in the first 10 s, s: cache node, origin, relay | Event loop later on | Kept |
|---|---|---|---|
| Present options | 5.1 to 5.8, 4.4 to 5.6, 2.9 to 3.4 | | Yes |
| C1 only | 4.0, 3.4, 2.1 | Relay +25%, which uses up the gain in four minutes | No |
| Less inlining in both compilers | 5.0, 4.4, 3.4 | Cache node +9% | No |
| No uncommon traps (`PerMethodTrapLimit=0`) | Cache node 5.2 | Cache node +12%. Deoptimizations at a zone's return fell from about 50 per node to 9. | No |
| The cache nodes' C2 thresholds, with either of the last two | Origin 4.7, relay 2.6 | Origin +10%, relay +40%; the same total after 100 s | No |
| C2 thresholds eight times the default | 5.2, 3.9, 2.9 | Not measured | No |
| Tier 2 while C2 has a queue | 5.6, 5.3, 3.0 | Not measured | No |
| Replaying the training's profiles | 5.7, 5.1, 3.2 | Not measured | No |
| Huge pages for the heap and the code | | Cache node: none | No |
| G1 instead of ZGC | | Origin and relay: under 5%, with pauses of up to 22 ms | No |

Each option that saves compilation costs as much in slower code within minutes. An origin loads about 600 classes from jars, in 0.3 s, and links 735 lambdas, in 0.4 s. A cache file of its own could save the former, which is under 1% of a zone's return, and was not built.

[Returning clients](cold-clients.md) have their own entry.

## What stands in the way

- **The first 10 s are bound by CPU.** Two thirds of the extra work is in clients and PostgreSQL, whose JVM options and recovery are the application's and the operator's. On separate machines none of it competes with the surviving zones.
- **At second 10 the new clients take their traffic back**, and half of their first second is late even on an idle machine. A class loading log shows about 70 classes in the first 0.3 s. Nearly all are the runner's lambdas and the JDBC driver's. Each client then compiles for another 6 s of CPU. An application has such code too, so the runner does not warm its own.
- **The steady profile is flat.** No Java method has over 2% of a cache node, a client or an origin. The kernel has 28% to 32%, half of it in wake-ups and context switches.

Not built: pacing the copy of slots further, and skipping the replay of the stream for copied slots. Together they are about 10 s of the 107, and the second changes the protocol.
