# Batching only for callers that do not wait

## Problem

The sale on 12 nodes took 20 cores at 400,000 reads/s and 24.5 at three times that. Nearly every remote read had its own packet and woke two processes. The store spent about 10 ms of CPU per log entry in its three members, and wrote 100 to 200 entries a second whatever the rate.

A short wait fills packets and entries. But a caller that waits for each reply loses throughput in proportion, which is why [earlier delays](batch-delay.md) began only in congestion.

## Options

| How to recognize callers that lose nothing | Assessment |
|---|---|
| Requests keep arriving through the window | The store's rule. Writers' own batches end the window early, and on a network with a round trip of 1 ms a closed loop looks the same. |
| The number of calls in progress varies | Not built. It varies with think time too. |
| The arrival rate is the same with the delay as without | Chosen (`OpenLoopDetector`). It measures the loss itself, and serves both the client and the store. |

That test does not protect a request that makes twenty reads in turn. So a caller that blocks ends the delay, and a call made on the event loop is never delayed. The gateway cannot see whether its callers block, and delays nothing.

| Who waits | At most | From |
|---|---|---|
| An asynchronous Java read that leaves the process | 2 ms | 2,000 calls/s |
| An asynchronous Java commit | 5 ms | 800 calls/s |
| Commits, probes and permits at the store's leader | 20 ms instead of 10 | 400 commits/s |

## Result

`sale_capacity.json` with TLS on a 32-vCPU AMD EPYC VM, one run each. f9cf006c waits 1.5 ms for reads. It also has the [feed tree](feed-tree.md) and the reuse of dead records in the cache node, so the gains of the three are not separated.

| Reads/s | 2121c4d: on time, cores | f9cf006c |
|---|---|---|
| 400,000 | 99.989%, 20.0 | 99.997%, 15.4 |
| 1,200,000 | 99.863%, 24.5 | 99.989%, 21.9 |
| 1,800,000 | | 99.915%, 24.2 |
| 2,400,000 | | 92.9%, 26.4 |
| 3,600,000 | | 6.4%, 30.2 |

The median commit took 30 ms instead of 20. With 80 nodes at scale 0.1, where only the store waits, its members took 0.9 cores instead of 1.8, and the median commit 15 ms instead of 7.

From 2.4 million reads/s the generator's one thread was the limit: its own p99 lateness was 27 ms, of a total of 32.

## A measurement that includes a pause

The first detector kept the delay for 32 measurement intervals whenever the rate did not fall. After a pause, or in a JVM that was still compiling, the measured rate was below even that of delayed callers, so a closed loop stayed delayed for seconds. In one noisy pair of `bench operations`, asynchronous reads fell from 98,000 to 75,000 a second. Trials now start at one interval and double, and a rate above the measured one ends them too. On a busy machine, where the rate varies too much, that was not enough: 35,000 against 112,000. So the client also ends the delay after three polls with no call in the second half of their interval. Side by side with the client before batching, one run then had 86,000 against 90,000 asynchronous reads a second, and 10,700 against 11,400 asynchronous commits. The results above precede these changes.

## Stalls

The detector failed where it was needed. A caller whose thread waits for a CPU looks like a closed loop, and each failed trial doubled the time without the delay. Longer trials now tolerate a stall that is caught up, a failure only halves the trial, and a poll without calls no longer counts as quiet. A model of the arrivals, ten seeds of 60 s:

| Mean stall and time between stalls, ms | Independent calls delayed, 5,000/s: before, after | At 20,000/s | Throughput of 64 waiting callers at 4 ms |
|---|---|---|---|
| None | 96%, 96% | 97%, 97% | 99.8%, 99.8% |
| 5, 20 | 68%, 96% | 28%, 93% | 96%, 93% |
| 30, 200 | 42%, 91% | 54%, 78% | 96%, 94% |

## The store's window was a regression

With 20 ms, writes in `cache_restart` were 98.4% on time against 99.8%. The client's 5 ms also came on top of its older delay of up to 12 ms. The store is back at 10 ms; f9cf006c has the longer window, which saves 0.9 cores at scale 0.1. A polled commit now waits at most 4 ms, and only once. The median commit at 400,000 reads/s is 17 to 20 ms again.

## A longer delay for reads

Phases of 4 s within one run, at 2fb721dc on 32 vCPUs:

| Load | 2 ms: cores, p99 ms, on time | 4 ms |
|---|---|---|
| The sale, 12 nodes, 400,000 reads/s | 15.9, 3.8, 99.998% | 12.6, 5.3, 99.996% |
| 2.4 million reads/s | 22.4, 17.8, 96.0% | 22.1, 17.9, 95.5% |
| The marketplace at scale 0.5 | 21.3, 11.4, 98.5% | 21.1, 12.1, 98.1% |

It saves a fifth of the CPU only where CPU is plentiful, and takes a further fifth of the deadline. The delay stays at 2 ms.

Polls are now at multiples of their interval, so that those of reads and commits share a wake-up. On one machine that also aligns the clients, which saved the nodes about 5% and changed no on-time share.

## What did not matter

- **A wrong guess from a profile.** One compiled method had a fifth of a client's samples in `ListItr.next`, and in another run in `SubmissionQueue.submit`. The sampled addresses showed ordinary cache misses, led by the header and the entry of a session's table of floors. Those loads now overlap. That change was not timed by itself.
- **Fewer event loops per node.** The 12 nodes already had one each.
