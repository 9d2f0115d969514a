# What a wake-up costs

## Problem

The first flash sale at scale 0.1, with 80 cache processes on one 32-vCPU VM, took 360 µs of CPU per key. Per-thread scheduler statistics showed where: the cache nodes' event loops used 7.7 cores for 43,000 wake-ups/s, or 177 µs each, 80% of it in user space. The profile was flat, with no Java method above 1.2%. Netty's channel, buffer and executor code had 34% of the samples, the kernel 29%, and the cache logic about 7%.

A process that handles 500 messages a second finds the CPU's caches cold every time. Its cost follows the amount of code that a wake-up touches, not the work done.

## Options

Small echo servers on loopback, each answering a few hundred requests a second with 1 KB. The figures are CPU µs per request. The machine was busy with other jobs, so compare within a table only.

One variant after another, 24 processes each:

| Server | Free to migrate | Pinned, three to a core |
|---|---|---|
| C with epoll (the floor) | 37 | 53 |
| Plain NIO, C1 only | 117 | 113 |
| Plain NIO, C1 only, transparent huge pages | 109 | 102 |
| Our transport, C1 only | 186 | 199 |
| Our transport, C1 only, transparent huge pages | 182 | 193 |
| Our transport, fully compiled by C2 | 83 | 94 |

All variants at the same time, five processes each, three rounds, C1 only:

| Server | Rounds |
|---|---|
| C with epoll | 69, 61, 71 |
| Plain NIO | 121, 112, 120 |
| Our transport | 217, 209, 219 |
| + one shared receive buffer | 215, 211, 216 |
| + reused send buffers, written to the socket past the pipeline | 194, 186, 189 |
| + Netty's reference count checks off | 189, 178, 187 |
| + deeper C1 inlining | 185, 173, 178 |

## Decision

The first guesses, TLB misses and migrations, were wrong: neither huge pages nor pinning helped. The shared receive buffer gained nothing and was dropped. The direct write gains 12% and stays. The last two rows gain too little to give up a check or to depend on diagnostic flags.

The large gains are elsewhere. C2 halves the cost, because inlining shrinks the code touched, but every JVM has to pay for the same compilation. And the cost is per wake-up, so batching and the near cache remove it altogether.

## Less code per message

A crowded host runs its cache nodes without C2, so their profile was taken that way: eight nodes and three clients on five cores, at the flash sale's full rates per node. Writers' deletes and fills took 29% of the samples, and hits 8%.

| Change | Evidence |
|---|---|
| SipHash-2-4 with a 128-bit result instead of HMAC-SHA256 | HMAC took 14% of the samples, because C1 has no SHA intrinsic. A 1,150-byte answer takes 3.2 µs instead of 17.9 with C1, and 0.8 instead of 1.3 with C2. An invalidation takes 0.3 instead of 3.8, and 0.08 instead of 0.34. Bouncy Castle has the function, but verifying its signed jar costs a starting node 0.5 s (jvm-options.md). |
| Unix domain sockets on a crowded host | A round trip of 50 and 1,100 bytes in one Python thread takes 6.8 to 8.2 µs instead of 13.1 to 14.0. The peer comparisons stay on TCP. |
| Reads past the pipeline, and the flush as a call instead of a queued task | Netty's pipeline and allocator left the profile. Not timed by itself. |
| `ByteBuffer` instead of `MemorySegment` accessors | The one segment accessor that was left, a store per invalidation, took 1.5% of the samples. Event loop time was 159 ms/s before and 132 and 175 after, which decides nothing. |

The same five cores could not measure the sum either. The loops took 169 and 179 ms/s at 29807c4, and 167 and 186 afterwards, but the cores were saturated, and a starved node batches more. Reads on time rose from 77% and 81% to 96% and 94%, with the client's changes included.
