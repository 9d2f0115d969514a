# From a start of the whole group to its first commit

## Problem

In `overload.json --scale 0.1`, `primary_group_down` fell from 64.1 to 66.2% on time at 8b54d74 to 60.6 to 62.1% at
31cc311. Reads fail from 4.5 s after the kill until a leader serves, so each 0.3 s of the start costs one point. The
suspects were direct I/O for snapshots and the heap prefaulter.

## Measurement

Three members started on copies of the same directories, with snapshots of 360 MiB and logs of 119 to 271 MiB, and no
other process. The variants alternated six times on an idle 32-vCPU AMD EPYC VM.

| Variant | Seconds until a leader is ready: median (range) |
|---|---|
| 8b54d74 | 3.34 (2.88-3.58) |
| 31cc311 | 3.09 (2.78-3.48) |
| 31cc311 with buffered snapshots, already in the page cache | 3.20 (3.03-3.52) |
| 31cc311 without prefaulting | 3.50 (2.96-3.69) |
| With start records and the new transport | 3.09 (2.85-3.38) |
| + only 72 MiB of the log left until after the election, instead of 256 | 3.01 (2.71-3.34) |
| + an election as soon as all three gates are open | 2.92 (2.70-3.02) |

**Wrong guess:** both suspects. Neither slows the start, and 31cc311 alone is no slower than 8b54d74.

What this leaves out is the crowded host. Both releases confined restarted members to a quarter of its processors,
and their shares imply starts of 5 to 6 s. The prefaulter and the lower compilation thresholds add parallel
work that is free on 32 processors and may not be on 8. That is the likely cause, but it was not measured.
The confinement has since been removed.

The two changes stay, although each gain is within the noise. After the first, a restarted member has fewer entries
for a lagging replica, which copies a snapshot if it needs an older one.

## Left

In one traced start, the JVM and the log's verification took 1.2 s, Ratis 0.9 s to start and index 134 MiB of log, and the election 0.7 s.
A start-up cache for members, and a saved commit index that would shorten the last 72 MiB, were not built.
