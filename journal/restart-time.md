# From a cache node's start to its first hit

## Problem

A restarted node should serve within 1 s. The published 1.3 to 1.6 s was the time to copy every slot of an empty cluster, and understated the gap: after the copy, each client returned at a random time within 90 s.

`bench restart` now times the first hit that answers a real client's read, under load. All figures are from six cores of a 32-vCPU AMD EPYC VM, which the whole cluster shared while the other cores were busy.

## What to serve before the copy ends

| Option | Decision |
|---|---|
| Fill on demand | Five times the database reads (availability.md) |
| Forward reads of missing slots to the other copy | Not built. It serves every key at once, but through two more hops and a cold JVM, when the client could ask that copy itself. |
| Let clients try, and refuse missing slots | Not built. Every refusal delays a read. |
| Report the copied slots in each reply to a ping | Kept |

A client sends 1/32 of the reads of those slots, and fewer after each slow one, which bounds the reads that a slow node can make late.

In the full flash sale, `cache_restart` had 99.902% and 99.898% on time before, with 12.7 and 13.1 database reads per 1,000 keys. Afterwards it had 99.893%, 99.763% and 99.986%, with 12.6, 12.3 and 12.5. Scheduling and clients changed between all these runs, so they show no rise in database reads, and say little about the share.

## Steps

| Version | First reply, s | First hit, s | Restarts |
|---|---|---|---|
| Before; the hit can be a hedge to the node | 0.89, 1.12 | 2.72, 4.86 | 2 |
| Slot by slot | 1.03 to 1.69 | 1.38 to 2.66 | 7 |
| + the five changes below | 0.48 to 0.77 | 0.70 to 2.05 | 6 |
| + reads despite pings of up to 10 ms, and a hit that loses to its hedge no longer counts | 0.57 to 0.88 | 0.81 to 1.63 | 9 |

The five were measured together. Their shares come from profiles:

- Jackson (175 ms), the logger with Netty (200 ms) and native linking (50 ms) initialize in parallel.
- A slot's sources are found when its copy starts, and native functions are linked once (20 to 50 ms each).
- The start-up cache is trained on a refill.
- A client that has lost few nodes retries every 75 to 150 ms instead of 250 to 500.
- The 60 s replay, about 250 ms of cold code, yields every 8 KiB, and relays end a batch at 512 records instead of 4,096.

With TLS, Netty parsed the key with Bouncy Castle. Reading it with the JDK saved 0.35 to 0.4 s of CPU in a JVM without the start-up cache. The first hit went from 1.85 to 1.64 s (medians of five). The rest of TLS's start was not profiled.

## Compiler options

For its first second the event loop is saturated with interpreted and profiled code, so early reads lose to their hedges. Compilers took 60% of the node's CPU in its first four seconds.

| JVM options, one series each | First hit, median (range), s |
|---|---|
| C1 only | 0.53 (0.46-0.87) |
| Default | 0.73 (0.69-1.47) |
| Default, a few minutes earlier | 2.47 (1.52-8.81); two processes first replied after over 5 s, for an unknown reason |
| Short scheduler slice from the start | 1.05 (0.85-2.53) |
| No full profiling while C2 has a queue | 0.93 (0.81-1.39) |
| C2 thresholds ten or more times higher | 1.05 (0.70-1.25) |
| The same with the short slice | 0.68 (0.53-1.19) |

Only C1 alone was always within 1 s, and it nearly doubles the cost of every later read (jvm-options.md). The other options are within the noise, so none was adopted. Skipping the replay for slots whose fences are copied would save a quarter of the loop's work, but changes the stream protocol, and was not tried.

## Second round

The figures below are from eight cores, with a load average of 30 to 50 on the VM. The same code varied by a factor of two from minute to minute, so variants alternated restart by restart, and only those of one series compare.

### Confinement

With eight or more CPUs, the launcher ran every restarted node on a quarter of them at idle priority, and the first hit took 3 to 13 s. That protects a crowded host (restart-interference.md), and nothing on an idle one. It now applies only on a crowded host, or when more than one cache node per eight CPUs is down.

### The replay

Wrong guess: that the compiler's tiers were the limit. A log of the client's calls showed pings of 20 to 50 ms for the first 300 ms, and hits of 3 to 8 ms for the next 400, against a hedge after 3 ms. Half of the loop's samples were the replay. A relay ends a batch only at an upstream batch's boundary, so a frame could hold thousands of records whatever its limit, and reading 8 KiB per turn did not shorten the turn that applied them. In a series' last restarts, when the table's load had probably left the replay, the first hit took 0.5 s with the default options.

Three changes were measured together, and took the median from 0.92 s (0.53-1.36) to 0.72 s (0.58-0.83) in consecutive series of five:

- For its first 3 s, a node applies 128 records and reads 2 KiB per turn.
- A hit is written at the end of its connection's turn, not of the loop's iteration.
- A client pings a starting node after a sixteenth of the time since it reconnected, instead of a quarter.

After them, relay batches of 256 and 4,096 records gave 1.14 and 1.07 s in one series.

### Until the node listens

A class initialization log gave the times. The last two rows are medians of nine alternating starts with TLS.

| Cost | ms | Change |
|---|---|---|
| Netty puts the key in a PKCS #12 store, with two key derivations | 130 | A JKS store |
| The first signature check computes a table of curve points | 110 | On another thread |
| The server context loads the JDK's trust store | 70 to 90 | It gets the cluster's authority. The JDK still parses that store at the first host name check, so another thread does it first. |
| Opening Bouncy Castle's signed jars | 421 against 386 | A node's class path omits them. |
| Jackson's number constants; its annotation proxies | 430 and 434 against 386 | On other threads |

### Not kept

| Option | First hit, s: without, with |
|---|---|
| Running the fence, fill and codec paths on a disposable state while the configuration is parsed | 0.86, 0.65; with TLS 1.04, 1.23 |
| Starting the refill with one copy at a time | 0.72, 0.86 |
| Six compiler threads, with lower C1 and higher C2 thresholds | 1.12, 1.10 |
| Replaying the start-up cache's profiles | 1.12, 0.99 with six compiler threads; with TLS 1.23, 1.12 |
| A 48 MiB young generation on huge pages | With TLS 1.23, 1.18 |

Each is the median of four or five restarts whose ranges overlap. Native reflection accessors and disabling Netty's JFR events did not change the time to listen.

### A bug

When the configuration was invalid, the node could exit while another thread still initialized the logger, and so without its message. `NodeMainIT` covers it.

### Result

Three alternating invocations of `bench restart` on the eight cores, at load averages of 47 to 62:

| Version | Restarts | First reply, s | First hit, s | Reads over 10 ms per restart |
|---|---|---|---|---|
| 8b54d74, confined | 6 | 2.6 (1.9-3.6) | 6.0 (3.1-6.5) | 63 |
| All changes | 18 | 0.68 (0.52-1.01) | 1.06 (0.72-1.68) | 102 |

With TLS and no confinement, a node listened after 813 ms before and 460 ms afterwards (medians of nine alternating starts). Of that, the JVM takes about 190 ms to reach `main`, and Jackson 200.

`cache_restart` at scale 0.1 with 16 nodes on those cores had 98.17%, 98.32%, 98.65% and 99.00% on time, in the order new, old, new, old. The new code was lower in both pairs, but each run also beat the one before it.
