# Shared memory between processes of one host

Removed after 0b3ffb8; see [transport.md](transport.md).

## Problem

With 16 reads in flight per connection, a cache node served 1.2 to 1.4 times Valkey's hits per core, and the kernel took 51% of its time. In the flash sale on one machine, the kernel took a third of the time of the nodes' and clients' event loops.

All figures are from six cores of a 32-vCPU AMD EPYC VM whose other cores were busy, unless stated. Compare within a table only.

## Roofline

A C server that answers 48 bytes with 1,073 constant ones on 64 connections, in CPU µs per read, three runs each:

| Transport | Depth 16 | Depth 1 |
|---|---|---|
| TCP, epoll | 0.64, 0.68, 0.68 | 7.6, 9.6, 10.3 |
| TCP, io_uring with multishot receives and batched sends | 0.56, 0.68, 0.71 | 7.4, 9.7, 9.8 |
| Unix socket, epoll | 0.31, 0.39, 0.44 | |

Fetching a random 1 KiB record adds at least 0.13 µs (read-path.md). Valkey took about 1.8 µs on TCP and 1.35 on a Unix socket. Half of either leaves 0.1 to 0.2 µs for the index, the protocol and the freshness check, so no socket reaches twice its rate.

## Options

| Question | Choice | Rejected |
|---|---|---|
| How do two processes get the memory? | A file in `/dev/shm` with a random name, between processes of one user. It needs only Java 17, and a tunnel on a loopback port simply fails to find the file. | A sealed `memfd` passed over a Unix socket would work across users, but needs native calls and that socket. |
| When? | After 256 small hits within 10 s, off the event loop | At the handshake: a reconnect storm would allocate memory for connections that stay idle. |
| How does a reader wait? | It requests a wake-up on the socket before it sleeps. | Spinning: the cost is counted in CPU time. A futex cannot be awaited together with sockets. |
| Which pages does light traffic touch? | An empty ring restarts at its first byte. | A plain ring walks through all of its cold memory. |

The rejected options were not built.

## Gains

`bench peers --rows 300000`, thousands of hits per CPU second, medians of three runs. Each column is one session.

| System | Depth 16 | Depth 16, with the new prefetch loops | Depth 1 |
|---|---|---|---|
| fencecache, shared memory | 1,182 | 1,371 | 535 |
| Best peer on a Unix socket | 769 | 724 | 178 |
| fencecache, TCP | 757 | 960 | 91 |
| Best peer on TCP | 515 | 619 | 95 |

In one full-scale flash sale, 48 nodes used shared memory and 16 kept their Unix sockets. Their event loops took 75.7 and 93.9 ms per second: a gain of 19%. The clients' gain was not separated. What remains there is the cold wake-up (wake-up-cost.md).

## Prefetching

Without system calls, 56% of a hit was the prefetcher. Its loops interleaved the loads with bounds checks and address arithmetic, so few misses overlapped. A loop that looks up and copies batches of 16 of a million entries, in ns per entry, as the median of nine rounds:

| Prefetch | ns |
|---|---|
| As before | 566 |
| Cells and headers in loops of their own | 517 |
| + each value in unrolled groups of nine lines | 522 |
| + every line's offset computed first, then one loop per memory window (kept) | 423 |
| The same through one `MemorySegment` | 455 |
| Copying each value twice instead | 421 |

The double copy is as fast, and needs a scratch buffer per loop.

## A wake-up that overtook queued frames

A review of the first version (a3534a2) found this by reading. Each direction switches at its sender's first wake-up frame, which waits until the socket has all earlier frames. But a server that already read from the ring answered a full ring's request for space at once. The client took that wake-up for the switch and discarded the replies behind it. Inside a partly written value, the five bytes would have corrupted a hit.

A test with a send delay and request bursts larger than the ring lost 12,831 replies. No wake-up is now sent before the sender's own switch (09de90e). The earlier tests had all waited for the switch before they applied load.
