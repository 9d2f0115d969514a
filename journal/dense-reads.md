# Dense reads after the client was rebuilt

## Problem

The rebuild removed several optimizations for many reads in flight [without timing them](client-engine.md), on the guess that each was worth a few percent. Together they had doubled the cost.

`./fencecache bench peers --rows 200000 --runs 3 --run-ms 700 --warmup-ms 3000`, with each comparison on 8 vCPUs of an otherwise idle AMD EPYC VM. Median (range) of three alternating invocations:

| | 31cc311 | e14420e8 | Best peer over TCP |
|---|---|---|---|
| `client_remote`, CPU µs per read | 3.2 (3.1-3.9) | 7.8 (7.6-10.3) | 4.7 |
| `client_near_cache`, CPU µs per read | 1.5 (1.5-2.4), on shared memory | 8.1 (3.7-8.3) | 3.7 |
| `node_depth_16`, 1,000 hits per CPU second | 646 (645-829) | 490 (463-626) | 548 |

## Profile

The short warm-up overstates the gap. Our client was still compiling after it, for a fifth of its samples, and four successive runs cost 12.0, 6.4, 6.0 and 4.0 µs. Over 11 runs on a busy machine, a remote read cost 1.2 times tuned Lettuce's, against 0.6 times at 31cc311.

| Cause | Evidence | Action |
|---|---|---|
| Reads of one key in one batch no longer shared a request | Zipf keys repeat in a batch, and the node's cost per read rose more than its cost per hit | Restored in 1a7058ef |
| About ten clock readings per remote read | 10% of the client's samples | Two removed |
| Each flush of a busy connection outgrew a 32 KiB reused buffer, which was copied, dropped and allocated again | 5% of the node's samples | Buffers stay up to 128 KiB |
| Each commit wakes the writer's event loop | That loop had 11% of the client's samples | None: polling for commits would delay them |
| Kernel time, mostly sends and wake-ups | 30% of each side's samples | None: shared memory served only one host |

The three changes were not timed one by one. [Benchmarks](earlier-benchmarks.md#cost-per-call) has the result of all of them.
