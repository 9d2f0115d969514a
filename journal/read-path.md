# The cost of a read

## Problem

The goal is half the CPU per read of the best peer. With 16 reads of 1 KiB in flight per connection, a cache node first spent 3.1 µs per hit, and Valkey and memcached 2.5 µs.

All figures are from a 32-vCPU AMD EPYC VM at load averages of 90 to 390. Compare within a table only.

## The node's hit path

Server CPU per hit without compiler threads: the median and range of nine alternating runs of 250 ms, with 100,000 rows, 64 connections and huge pages. Each version ran in one JVM with an idle database and relay.

| Version | Depth 16, µs | Depth 1, µs |
|---|---|---|
| Replies written at the end of the event loop iteration | 3.13 (2.65-4.50) | 14.7 (12.0-19.9) |
| + replies of 8 KiB or more written at once | 2.88 (2.42-3.63) | 14.3 (10.9-17.2) |
| + up to 16 requests decoded ahead and their entries prefetched | 2.40 (2.23-3.42) | 15.6 (12.5-18.0) |
| Valkey | 2.50 (1.87-2.94) | 13.1 (10.2-14.4) |
| memcached | 2.50 (2.18-3.26) | 13.0 (10.6-14.1) |

Both changes stay. With 64 connections, a megabyte of replies waited for the end of the iteration, more than the send buffer cache keeps. Writing at once gained 8%, which is within the noise. Prefetching gained 17%, by overlapping the cache misses of cell, header and value across keys. Neither applies at depth 1.

The profile after both: kernel 42%, prefetching 18%, lookup and the copy to the heap 13%, garbage collection 5%.

## Tried and not kept

Each was run alternately with the unchanged code. The runs varied by a factor of two to five, so these results are inconclusive, not negative.

| Experiment | Without, µs | With, µs |
|---|---|---|
| No array allocation per hit, as an estimate for encoding straight from the entry store | 3.37 | 3.44 |
| No atomic counter per near-cache hit, in the gateway (two series) | 2.92, 3.71 | 3.72, 2.93 |
| The client waits up to 100 µs for more reads while 32 are in progress | 20.2 | 22.7 |

The last was repeated and gained nothing; see [the client engine](client-engine.md#cpu-per-read).

## What the benchmark taught

- Wrong guess: that automatic batching would make the remote client three times cheaper than Lettuce. Lettuce batches too once Netty's `FlushConsolidationHandler` is added, which cut its cost from 25 to 11 µs. That configuration is the peer.
- Compiler threads run at the lowest priority, so they starve on a saturated CPU. A new gateway pinned to one CPU served 6,000 to 18,000 hits per CPU second in its first second, against 450,000 once compiled. The benchmark warms nodes up before it pins them.
- Valkey disables transparent huge pages for itself. The benchmark enables them for both peers and reports each server's share of huge pages, so that page size is not our advantage.
- Near-cache hits first appeared to cost 11 to 29 µs, because the run included a new client's misses.

## From the entry store to the socket

The node now reads into one buffer per event loop, past Netty's pipeline, and encodes a hit from the entry store with no copy on the heap. The figures below are from five cores of the same VM, with other jobs on the rest. Single runs varied by 20%, so each is a ratio to Valkey in alternating runs on 300,000 rows.

| Version | Depth 16 | Share of the node's samples |
|---|---|---|
| Before (29807c4) | 1.13 | Kernel 42%, Java 49%, compiler 10% |
| Direct reads, no heap copy | 1.16, 1.22 | Kernel 43%, Java 50%, compiler 7% |
| + the slot's stream is prefetched | 1.02, 1.07 | The freshness check falls from 6% to 2% |
| + the benchmark keeps its connections between runs | 1.21, 1.34 | Kernel 51%, prefetching 27%, other Java 20%, compiler 2% |
| + one cache line of every value at a time (not kept) | 1.09 | |

The gain at saturation is small, and part of it is the benchmark's: opening 64 connections per run kept the optimizing compiler busy on the node's one core. Writing every reply at once changed nothing at depth 1 (1.03 against 1.01 times memcached).

Twice Valkey's rate is out of reach over TCP here. The kernel takes 41% of Valkey's time, which would leave 0.17 µs per hit for everything else. A C loop that only copies random 1 KiB records in batches of 16 takes this long per record:

| Before the copy | ns |
|---|---|
| Nothing | 329, 383 |
| Load every second cache line | 292, 317 |
| Load every line, record by record (as the node does) | 150, 186 |
| Load every line, one of each record at a time | 132, 137 |
| Prefetch instructions, which Java lacks | 130, 137 |

Wrong guess: that the hardware would fetch the rest of a value after its first lines. [Shared memory](shared-memory.md) continues from here.

## What remains over TCP

At depth 16 on 150,000 rows, the kernel had 48% of the node's samples, the prefetch loops 26%, and `serveReads`, which loads each slot's stream, 6%. Decoding, dispatch and the reply's header together had about 6%, so the codec was left as it is. Nine alternating runs at depth 16 and seven at depth 1, as median ratios of CPU per hit:

| Variant | Depth 16 | Depth 1 |
|---|---|---|
| Reno instead of BBR (kept for [large values](large-values.md)) | 1.06 | 0.98 |
| + the JVM's heap and code on huge pages (not kept) | 1.02 | 0.97 |

## Misses

A miss leaves the hit path, which then prefetched the rest of the batch again: up to 500 prefetches for 32 misses, and 10% of the node's samples. With each batch prefetched once, and Reno, a miss took the node 7.3 µs (6.7-11.7) instead of 8.7 (7.7-28.0) in six alternating runs. The client took 10.5 µs and the database 20.
