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
| `-AOTReplayTraining` | 0.70 | 1.30 | No: it postpones compilation until traffic arrives |
| Compiler threads at nice 19 | 0.76 | 1.17 | Yes, for its effect under load |

## What remains

Of the 0.56 s until a node listens, 0.15 s is JVM start, 0.13 s opening jars and the logger, 0.19 s Jackson binding the
configuration (generating annotation proxies and method handles, which the cache does not hold), and 0.09 s Netty and native
memory. Native reflection accessors and higher compilation thresholds gained no wall time. A hand-written configuration
parser and a single jar were not tried.

Twenty nodes at once on one machine miss the 1 s target. They are bound by CPU: 1.1 s each even with C1 alone.
`/readyz` now also waits for the copy from peers, which starts after 0.6 s; the same node then took 1.4 to 1.5 s.
