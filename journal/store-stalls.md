# Commit stalls

## Problem

One stall of 178 ms failed the full flash sale's condition of 99.9% of writes within 100 ms. Nothing showed where a commit had
waited, so the members now log each slow one with its stages (`StallLog`).

## Causes

| Cause | Evidence | Change |
|---|---|---|
| ZGC puts arrays over 256 KiB on 32 MiB pages. Committing one blocks every thread that needs such an array, and fresh memory costs 3 to 6 ms per MB on this VM. | In a repeat (185 ms), one thread used 114 ms of CPU just as the heap grew, while disk flushes took 0.15 ms. | Log entries and blocks of snapshot files stay below 240 KB. The stall did not recur in the next full run. |
| A heap target that grows under load makes each collection cycle end in fresh memory. | Eight stalls of 220 to 360 ms during a snapshot, one per cycle, with the threads in the kernel's page allocator. | The target follows only the rows and the backlog, with a reserve for snapshots. |
| Other programs' dirty pages are written back in one burst. | A commit of 168 ms in `bench store`, while the disk wrote 318 MB in 0.16 s. This VM keeps dirty pages for ten minutes. | None in the store: give it its own disk. |

The second was self-inflicted. The rows that a snapshot copies had used up the collector's headroom, so that it ran twice a second.
Adding them to the target cured that and caused the stalls.

**Wrong guess:** that write-back caused the first stall too.

## Fresh memory and the disk

Two more stalls, of 274 and 281 ms, came from a collection that ran long and from discards (late-reads.md). A C program timed a synced
300 KB append every 10 ms beside each kind of background work. One run each, with 1 GiB or 384 MiB:

| Background work | Its CPU, ms per MiB | Slowest append, ms |
|---|---|---|
| None | | 2 |
| First touch of shared memory; four threads were 3.7 times as fast | 1.1 | 4 |
| Touching it again through a new mapping | 0.5 | 2 |
| Buffered writes; with eviction by `posix_fadvise`; direct | 0.7; 0.8; 0.4 | 4; 3; 2 |
| Uncached reads: buffered; direct | 2.6; 0.1 | 13; 2 |
| Deletion in steps of 16; 4; 1 MiB (five, three and three runs) | | 6 to 62; 3 to 5; 4 to 36 |

A discard blocks this disk for about 0.3 ms per MiB, and occasionally far longer at any step size.

| Change | Effect | Other options |
|---|---|---|
| Background threads prefault ZGC's heap file up to 256 MiB beyond the target. | Commits pay only the second touch above. The stall was too rare to measure the gain. | `AlwaysPreTouch` needs the size at start. Allocating ballast would first use up the free heap and leave commits with fresh memory. Neither was built. |
| A member's reserve is 35% of its data instead of 25%. | With 25%, a snapshot left 300 MiB of headroom and a collection every 1.3 s. Not measured again at full scale. | |
| A new segment is extended with a hole. Ratis otherwise appends as many zeroes as it has buffered, for each entry that passes the end of the file. | At 25,000 writes/s, three members write 96 MB/s instead of 167. | One sync per entry would suit no slow disk. |
| Deletion pauses for 16 times each step's duration. | In one full run, the worst 100 ms had a mean write latency of 4.6 ms; two earlier runs had 5.3 and 21. | Ratis cannot reuse a segment's file. |
| Members on one host use direct I/O for snapshots. | A follower's snapshot thread took 0.09 cores instead of 0.27, in different full runs. | Everywhere: a restart would wait 28 s for 3.5 GB from a 125 MB/s disk. |

## Left

- A transaction over 240 KB, a replica's copy of a snapshot and a snapshot sent to a follower still allocate large arrays.
- The logs fill about 100 MB/s of page cache on a shared host. Evicting them would give a restarted member the uncached buffered reads above.
- Ratis commits nothing that the leader has not synced, even if both followers have. A leader's slow disk therefore delays commits
  until it resigns, after about 1 s.

## Power loss with sparse segments

Sparse segments change what a sync must make durable, so `scripts/check-power-loss` kills the cluster under load and shuts its ext4 image down without a flush. Ten rounds lost nothing. As a control, with `fdatasync` replaced by a no-op, all three logs were damaged after the first round and no member started. The check does not model a disk's own write cache.
