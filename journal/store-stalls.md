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

## Left

- A transaction over 240 KB, a replica's copy of a snapshot and a snapshot sent to a follower still allocate large arrays.
- Log and snapshots fill about 200 MB/s of page cache on a shared host, at an estimated 0.7 to 1 core. Evicting them would make a
  restarted member read gigabytes from the disk that commits use. This was not measured.
- Ratis commits nothing that the leader has not synced, even if both followers have. A leader's slow disk therefore delays commits
  until it resigns, after about 1 s.
