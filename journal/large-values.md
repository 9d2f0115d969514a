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
