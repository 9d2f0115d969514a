# Large values beside small ones

## Problem

A client had one connection to each node. A 100-byte `get` took 106 µs alone and 984 µs while the same client read 1 MiB values. A 100 KiB hit cost the node 91 µs: it was copied to the heap and then to a newly allocated send buffer.

## Options

| Option | Result |
|---|---|
| Split large frames and let small ones overtake them | Not built. A small reply would still wait behind the megabytes in both kernels' socket buffers. |
| A second connection | Chosen. A read states the longest value that it accepts, the node answers `LargeValue` beyond it, and the client repeats the read on a connection that it opens on demand. Flow control stays TCP's. |

That leaves the time for which one value holds an event loop. Median µs, one run each of `bench operations` on a busy 32-vCPU AMD EPYC VM, with the second connection:

| How the node writes 1 MiB | 100-byte `get` alone | Beside one large read | Beside four | Node CPU per large `get` |
|---|---|---|---|---|
| One `writev` from the entry store | 209 | 714 | 1,084 | 581 |
| A copy, then 128 KiB per turn | 210 | 266 | 371 | 853 |
| A copy, then 64 KiB per turn, and one read per turn (at a quieter time) | 148 | 168 | 181 | 558 |
| One `writev` (at a quieter time) | 143, for 1 KiB | 380 | not run | 294 |

Slices remove most of the delay but cost the node 50% to 90% more per large value. A loop therefore slices at 64 KiB only if it has served a small hit in about the last second. A receiver reads twice per turn, so that the end of one frame does not use up a turn.

## Found before it ran

A paced event loop polls every 1.5 ms, so sixteen slices would have made every 1 MiB read late. Paced loops do not slice.

## The tail beside another client

The median stayed level, but p99 rose from 690 to 2,480 µs beside another client's 1 MiB reads. In a profile, the optimizing compiler had 52% of the node's one core: the benchmark pins the node soon after the first sliced value, and the event loop then waits for the compiler's time slices. With 1.5 s of large reads before the pinning, p99 was 4.7 to 7.2 ms. After 12 s the compiler was idle. These are medians of nine alternating runs after 12 s, on eight cores of the busy VM:

| Variant | Small p99, µs | Large p50, µs | Node CPU per large read, µs |
|---|---|---|---|
| Without large reads (five runs) | 463 | | |
| The kernel's default, BBR | 1,436 | 1,679 | 1,134 |
| Reno on loopback (kept) | 1,235 | 1,239 | 892 |
| + less inlining | 1,030 | 1,213 | 875 |

The p99 ranged from 600 to 3,500 µs, so it does not rank the variants. Reno cost the node less per large read in all four series. A 0.3 ms time slice for the compiler threads changed nothing (7,200 against 6,987 µs, then 4,767 against 4,702). Of the remaining samples, 78% are in the kernel, and 14% are the copy that precedes the slices in a single turn.
