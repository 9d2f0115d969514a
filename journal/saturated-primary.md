# The origin beside a saturated primary

## Problem

In a marketplace run on 59 machines, about 400 SQL writers saturated the primary's 8 cores. The kernel's autogroups give its origin the share of one backend, so the whole JVM had 0.3 to 0.5 cores. The stream fell behind by 0.7 s each second, reads bypassed the caches after 5 s, and [their retries](bugs/saturated-primary-caused-retry-storm.md) kept the origin busy for minutes. In `sale` and `hot_keys`, 19% and 43% of reads failed, against 3% and 4% for ea6ee852.

## Which refusal is an overload

`OVERLOADED` bounds the load, but for every table of a client. The origin cannot see whether a table that nobody reads would be slow.

| Option | Result |
|---|---|
| Never for an isolated table | Caused the retry storm. |
| Unless another table was fast within 10 s (d2ba77a1) | A lock of 4 s on an idle server failed 36% of the misses of a table that had been idle. |
| A backoff per key prefix in the client | Not built. Older clients would lack it, and it needs a new `RefusalReason`. |
| **After 1 s of refusals, if the table is the only one, or if rounds are slow too and no table is fast; never for a lock** | Chosen. A round reads no table's rows, so its duration shows the server's speed. |

Any other slow table gets [a final refusal without a backoff](bugs/overloaded-view-refused-late.md) after 2 s. That needs no new `RefusalReason`: it is an `OVERLOADED` that names no delay.

Every other refusal of a full queue names a delay of 250 ms, which the client doubles. A read then reaches the origin at most five times in 3 s, instead of 150. Expired reads keep the short delay, because each has waited 1.5 s.

## The stream

The reproduction is the sale at 12,500 writes a second, with a tenth of its reads or fewer, and 25 audits. The primary and its origin are pinned to two cores of a machine with a load average of about 50. Each figure is one run of 30 s.

| Build | Highest lag of a relay, s | Failed reads | The fallback took over |
|---|---|---|---|
| ea6ee852 | 3.9 | 29 | Yes |
| With the new refusals | 5.6 | 436 | Yes |
| And [shared batches for audits](bugs/audits-delayed-the-stream.md) | 1.4, 1.7 | 0, 0 | No |
| And up to eight batches per iteration for a relay | 2.9, 1.6 | 2, 0 | Perhaps briefly in the first run |

The last change shows no gain there, because a round has about 1,500 records and one batch holds 4,096. The large run had 13,000 per round. With the origin alone on a core beside 12 busy processes, the highest lag was 2.9 s without it and 1.4 s with it.

A wrong guess: that the bug fixes had made rounds too slow for the writes. Each origin loaded about 20,000 records a second while the relays fell behind.

## The targets

`scripts/bench-postgres-overload MEASURE` reads 10,000 cached, unwritten rows a second beside each load. These runs had eight cores of a machine whose load average was 80 to 800, and other jobs used the primary's cores too. No answer was wrong, and no read failed later than 5 s after an overload.

| Misses; the primary and its origin have one core | Capacity, keys/s | Answered at twice that | At ten times | Failed hits of 150,000 at ten times |
|---|---|---|---|---|
| `row_misses`, two runs | 29,600 and 29,900, the configured limit | 100%, 99% | 97%, 101% | 21,404 and 25,349 |
| `view_misses`, four runs | 2,800 to 3,800 | 87% to 98% | 88%, 113%, 65%, 101% | 3,741, 0, 324, 0 |

The capacity is measured first, so another job's load moves the shares both ways. No hit failed at twice the capacity. Where the cause of a failed hit was recorded, it was a limit of the one client, whose event loop cannot take 300,000 keys a second.

| `writers`: two cores, and twice the commits that they can run | Failed hits of about 620,000 |
|---|---|
| 128 connections | 0 before the fixes of the refusals, and 0 after |
| 400 connections, before those fixes | 0 and 6,772 |
| 400 connections, after them | 19,268, 7,350 and 48 |

`synchronous_standby` and `asynchronous_standby` freeze and stop the only standby, with and without its origin. No read failed in two runs of the first and one of the second.

## What a probe waits for

With 400 writers, a probe waits for the rest of one round and for all of the next, which starts at once. A round is one round trip with two transactions. In one run's samples, its backends were in `read_pages` for 47% of the time, mostly running or waiting for a CPU. They were in `append_batch` for 27%, and in a commit for up to 26%.

The probes' timeouts discard no useful result. They fail the oldest callers, whereas the newest sample comes from the probe that just preceded the round. That one fails only if a single round takes 3.5 s, and the longest took 3.2 s. So the newest sample is at most as old as two consecutive rounds, and the stream's delay adds to that.

Each figure below is one run on six cores of a machine with a load average of 50 to 140. Other jobs used the same cores, more so in the last row. A round's duration counts only rounds of over 50 ms on the primary's origin, and was not recorded in the first two runs.

| Variant | Failed hits of about 620,000 | Median round, ms | Longest two consecutive rounds, s |
|---|---|---|---|
| Unchanged | 0, 1,519, 238, 551 | 445, 296 | 2.7, 4.3 |
| The fallback origin stopped | 0, 0 | 253, 292 | 2.6, 2.4 |
| The fallback answers no probe before it has loaded the log, while the origin answers pings | 8,880, 0, 10,129, 3,995 | 536, 386, 545, 590 | 3.8, 3.1, 3.0, 3.5 |

Of the 2,308 failed hits in the first row, 1,663 were refused by the client's own event loop, and the others by the database's admission. None named a failed probe.

The fallback is the likeliest obstacle, though two runs without it prove little. It took over two or three times in each run whose log was kept, because one round exceeded 1 s. A takeover loses work in three ways:

- It loads the log from the checkpoint, which took up to 9 s, and a step-down discards that log. It answers probes meanwhile, and a relay streams from the origin that has answered last. The last row tried to prevent that. It showed no gain, so it was not kept.
- Both origins run rounds, and each waits for the other's lock and reads the same pages.
- That wait can reach the round's `lock_timeout` of 1 s. The origin then counts its server as unreachable and fails every waiting probe. This happened once in each of two runs of the last row.

Not built: no takeover while the origin answers pings and its probes do not fail. An origin whose connection to the primary hangs would then be replaced after 4 s instead of 1 s, which fails reads. So would an origin that lacks CPU time. The origin would have to report whether its round is making progress, which no message carries.

## Not solved

- With 400 writers, a round's backend gets the share of one writer. Its statements took up to 1.7 s, and were running or waiting for a CPU in about 70% of the samples. A probe waits for up to two rounds, and fails after 3.5 s. The fallback origin then runs rounds too, and each waits for the other's lock. A probe that does not wait for `read_pages` was not built, because the stream would still be as late.
- A round still takes over 100 ms on the two cores. `read_pages` was 80% to 90% of its backend's samples, and almost half of those waited for `BufferContent`.
- `BatchLog.appendPage` is now the loop's largest item, with a third of its Java samples.
- A higher priority for the origin's autogroup needs privileges, so it is left to the operator.
