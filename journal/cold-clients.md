# Clients that start on a busy processor

## Problem

When a zone returned on separate machines, [about 3% of all reads failed](where-the-time-goes.md#third-measurement-d5a8ac6f), nearly all at the clients' own limits. Four new JVMs shared each machine of 4 cores.

It reproduces with one returning client of the marketplace, at 8,000 keys/s, on one vCPU that it shares with a spinning process. With the whole vCPU nothing failed. With half of it, 46% to 56% of its reads did, for 12 to over 18 s. Over 80% of the failed keys were refused because the event loop was 250 ms behind. The limit of 65,536 keys was never reached.

The figures here are from a 32-vCPU AMD EPYC VM at load averages of 25 to 120, with TLS. The speed of one vCPU varied by a factor of 1.6, so single runs of the runner ranged from no failure to 34% for the same code. The comparisons therefore use a throwaway driver: one JVM of each variant on the *same* vCPU, each with the runner's client and read schedule, and traffic from a fixed time after the launch.

## Where a start's CPU time goes

One returning client on free cores, in seconds. It needs 0.3 s per second once it is warm.

| | First 10 s, without traffic | Next 19 s |
|---|---|---|
| C2 | 2.9 | 4.8 |
| C1 | 1.5 | 0.4 |
| Event loop and handshakes | 1.5 | 4.1 |
| Main thread: the runner, and the library's setup and calls | 1.7 | 2.1 |
| The runner's SQL writers, the collector and touching the heap | 1.1 | 1.5 |

Of C2's time, the product's methods had 32%, Netty's 15%, the runner's and the JDBC driver's 28%, and the JDK's 25%. A fifth was recompilation. No method of the product had over 3%.

A program with default JVM options that only builds a client and reads one key takes 2.3 s and loads 3,600 classes, 340 of them lambdas. TLS is half of its threads' time: 29% for Netty's context and 21% for the handshakes. Registering the codec's lambdas is 9%, and a lazy codec would save under 1% of the whole start. It was not built.

The scheduler shares a processor equally among threads, so a starved client's event loop got 11% to 14% of the process's time. Whether it keeps up then depends on how few keys miss the near cache, and on how much of its work is wasted.

## What the client did to itself

1. **The slowest clients had no warm-up.** It repeated a first probe that the event loop had timed out, but ended at one that the watchdog failed, which is how a starved loop's calls end. If it survived, the handshakes had used up its 3 s. The client then waited idle for its traffic, with an empty near cache.
2. **It took its own stalls for slow peers.** After a stall every call was overdue, so it hedged, found the nodes unavailable and asked the database: up to 8,700 bypasses in 12 s.
3. **It sent faster than it read replies.** The queue moved into the sockets, where no limit saw it, and whole seconds of answers arrived after their timeouts.
4. **It fetched keys that it already had,** for reads that had queued behind the first read of the key.
5. **The watchdog started a thread for each overdue call** that found no idle one.
6. **It refused after 250 ms** what it could have answered within the timeout.

## Changes

Three JVMs per vCPU, 4,000 keys/s each from second 15 or 16. Rows of one series ran together, on the same vCPUs.

| Series | Variant | Failed, % | Within 10 ms, % | Clients with failures |
|---|---|---|---|---|
| 1 | Before | 38.0 | 33 | 7 of 8 |
| 1 | 2 to 6 fixed | 32.4 | 35 | 8 of 8 |
| 1 | + the warm-up's 3 s count from the first probe, in the background | 19.7 | 45 | 7 of 8 |
| 2 | Before | 28.7 | 43 | 7 of 8 |
| 2 | All: the warm-up also survives failed calls, and finishes its rounds | 8.2 | 74 | 1 of 8 |
| 2 | All but 6 | 7.3 | 73 | 1 of 8 |

The one client that still failed was ready only 1 s before its traffic. With traffic from second 10, before most were ready, fixing 2 to 5 and the first step of 1 took failures from 74% to 67%, and bypasses from up to 5,200 per client to none. Fixes 2 to 5 were not measured apart from each other. The watchdog's, in one run of the runner, showed no gain.

**The longer queue** (6) matters for a client that was just warm enough. In nine pairs of such clients, the bound of 250 ms refused 2% to 5% of the reads in five, and half of the timeout refused none. In a lasting overload the two failed 23.8% and 25.3% in one series, and 68.2% and 66.5% in another, and the longer queue had 2 to 3 points fewer reads within 10 ms. A quarter of the timeout was like the short bound there.

**Wrong guess: that the longer queue alone would help.** It first looked like a gain of two thirds in one run of the runner. In pairs it failed 21% to 43% against 12% to 32%, because of 3: every accepted read was sent, and answered too late.

## Reverted

Changes 1 to 4 remain. That combination was not measured by itself; the nearest row is "All but 6".

**The longer queue (6, 1fd08d23).** A tester of the client saturated the event loop with a job whose reads had a timeout of 30 s. The job then kept the backlog above half of the default timeout, so none of the client's other reads succeeded, against 18% to 20% with the bound of 250 ms. With equal timeouts, accepted reads took a median of 2.8 s of their 3 s instead of 1.2 s, and more of them timed out. A longer bound for all calls would avoid the starvation, but not the timeouts, and it would still loosen a documented limit. The bound is 250 ms again, at the cost of the 2% to 5% above. Test: `OperationSchedulerTest.refusesCallsWithALongTimeoutBehindTheSameBacklog`.

**One watchdog thread for all overdue calls (5, d108ba3c).** Its threads doubled every 50 ms while dependent actions blocked. Behind 200 such actions, another thread's call failed 545 ms after its timeout instead of the documented 150 ms. The change had shown no gain, so each overdue call gets an idle or a new thread again. Test: `CallWatchdogTest`.

## The whole workload

Three alternating runs of 6e48859c and 1fd08d23 on a quiet 32-vCPU machine, at scale 0.5 with 12 nodes, 12 clients and TLS. Each lost the zone twice, directly after the warm-up, and scored 24 s of each return, so the shares are lower than the workload's. In the second return the four new clients were confined to three vCPUs, at 16,700 keys/s each, four times the rate on separate machines. The first run of 6e48859c lost 7% to 9% of its time to steal.

| Return | Measure, % | Before | After |
|---|---|---|---|
| First | On time | 68.6, 95.1, 94.5 | 94.2, 97.4, 95.3 |
| First | Failed | 3.1, 0.04, under 0.001 | 0, 0, 0 |
| Confined | On time | 75.1, 87.8, 84.9 | 84.2, 86.2, 85.1 |
| Confined | Failed | 14.6, 4.4, 7.9 | 8.5, 7.2, 7.9 |

**The share on time did not measurably change, and the confined clients failed no less.** In all six runs about 40% or more of their reads were still late 14 s after their traffic began. That looks like a lasting overload, in which the driver showed little gain either. The best confined run was the old code's. No run had a violation.

## What stands in the way

A client that gets its traffic before it has had about 5 s of CPU time still fails most reads for 10 s or more. Its compilers take half of the process's time, and a library cannot lower their priority. An application avoids that by reporting that it is ready only after `build()`. The runner sends at second 10 in any case.

None of this has run on separate machines.
