# Restarting 20 cache nodes on a machine that 90 other JVMs share

The pinning, time slices, confinement and pacing below helped only many JVMs on one machine, and were removed. The last commit with them is 31cc311.

## Problem

With two copies, numbered deletes and peer refill in place, a restart of a quarter of the cache
nodes caused no errors and almost no primary reads, yet only 85% of that 9-second phase's reads met
10 ms. Per-second figures put the late reads in two places: the second of the kill, and the seconds
in which the new processes booted. Both are processor contention and cold code, not protocol.

All figures are single runs at scale 0.1 with 80 cache nodes and 16 clients on 32 vCPUs, while
builds and tests ran beside them at low priority.

## Booting

One run with four restarts, Zipf 0.99, changing the scheduling from outside. Later restarts also
profit from warmer clients, so compare the worst second of the boot, not the whole phase.

| Policy | Phase on time | Worst second of the boot | Boot and refill |
|---|---|---|---|
| None | 97.98% | 81.8% | 8 s |
| Short scheduler slice for event loops (and idle priority for compiler threads) | 99.23% | 92.9% | 5 s |
| Slice, and booting nodes at `SCHED_IDLE` | 99.82% | 99.5% | 12 s |
| Slice, and booting nodes on 4 CPUs | 99.98% | 99.9% | over 26 s |

Four CPUs made the restart too slow. Eight alone gave 95.4% in the worst second (Zipf 0.8, with
client socket pacing on); eight with `SCHED_IDLE` and no pacing gave 99.86%. The launcher uses both.
Leaving `SCHED_IDLE` needs a privilege, so an unprivileged launcher only restricts the CPUs.
Keeping it until the node was ready was a mistake: on a busy machine, restarted nodes were still not
serving after 28 s (`gray_failures.json`, rolling restart: 3.2% refused). It then ended after 3 s, and
now ends when the node starves (late-reads.md).

Two more changes have no figure of their own. A refill pauses after each call for as long as the
call took. And a starting node fails pings, so clients send it no reads: a cold JVM took tens of
milliseconds even to refuse one. That cut refusals per restart from about 30,000 to 200.

## The kill

The first kill of a run was always the worst: 82% to 90% on time in its second, against 96% to 99%
for later ones. A client's class-loading and deoptimization log showed 90 ms of first-time work on
its event loop:

- Netty's ordinary write path ran for the first time, when a direct write to a dead peer failed. Its
  classes invalidated the compiled buffer allocator. Each connection's first write now takes it.
- Unlinked lambdas and never-run exception handlers deoptimized the read path.
- The first error message linked a dynamic string concatenation. The build now compiles them inline.
- Twenty links retried after 20, 40, 80 ms and so on. Links to cache nodes now wait 250 to 500 ms.

Wrong guess: that deoptimization was most of it. With none left in the log, the second was still at
89.7%. It reached 93.8% with the string concatenation change and without client socket pacing.

The rest was the victims: freeing twenty JVMs' memory takes every spare CPU for about 100 ms, and
their sockets close only afterwards. The launcher now moves a cache node to a quarter of the CPUs at
idle priority just before it kills it. With 40 nodes on 16 CPUs, the second went from 96.8% to
99.3%. This changes the fault: victims are silent for about 250 ms instead of 90 ms before their
connections close, which hedging has to cover. On separate machines there is no such interference.

## Primary failover

In the second of a primary crash, 3% of reads were late although none needed the primary. Every
cache node's monitoring probe failed over to all nine origins, which opened 800 connections between
cold code paths. Monitoring now asks only relays for the first 2.5 s. With client socket pacing
switched off in the same run, the phase went from 99.75% to 99.96%.

## At full scale

At 400,000 reads/s the same restart was 88% on time. Twenty booting nodes used all 8 of their CPUs for over 10 s, more than half of it in compilers, and event loops ran on those CPUs too. Event loops now stay off them, a restarted node's optimizing compiler stays on them, and start-up compiles far less (jvm-options.md).

A watchdog thread that printed the stack of any client iteration longer than 2.5 ms found first-time work at the kill again: lambdas in `Peer.onClose`, `Predicate.negate`, the initializer of Netty's `Errors`, and its exception classes. They are now linked or loaded at start. Wrong guess: that reconnection attempts stalled the loop. They were a tenth of the samples.

| First restart of a run, one run each | Late in the second of the kill | Phase on time |
|---|---|---|
| Loops in CPU groups, thresholds at 0.3 (600,000 rows, 18 s, watchdog on) | 0.89% | about 99.3% |
| + higher thresholds, failure code loaded at start (3 million rows, 30 s) | 0.19% | 99.966% |

The refill used to wait 600 ms so that clients had reconnected and no numbered delete would miss the node. It now starts at once, and copies the fences of the slots from those 600 ms a second time.
