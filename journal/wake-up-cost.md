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
