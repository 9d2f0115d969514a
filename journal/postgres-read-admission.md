# Starting only the reads that a caller can still use

## Problem

An origin's queues of reads had limits on their length, and three unrelated limits on time. Under overload PostgreSQL
computed only values whose callers had left. A table entered isolation after a timeout and left it when idle, so it
entered too late and could stay for ever.

## The rule

`ReadAdmission` derives both of its times from the client's timeout. A queue refuses new reads while its oldest has waited an eighth of that,
and starts no query for a read that has used three quarters. It needs no timer: each arrival and each query's end applies it.

| Option | Result |
|---|---|
| The request's `maxWaitMillis` | Not built. It is 2 ms for a replica. |
| Newest first, or filling from late answers | Not built. The first starves callers, and with the second every read still fails. |
| Only the refusal of new reads | Not built. At ten times the capacity, the reads of 250 ms take 2.5 s. |
| Only the expiry | Not built. Every caller would wait 1.5 s for its answer or refusal. |
| The wait alone as the sign of overload | Kept for standbys, whose reads go elsewhere. On the primary, a stall of 300 ms would fail reads that can be answered at once after it. |
| **The wait, and a backlog of 250 ms at the last measured cost per key** | Chosen. It also admits the misses of a locked table. |

Our first version counted the wait of reads that had been moved to a table's queue. After a stall the table looked slow and its
backlog old, so new reads were refused until the next statement ended. The wait now starts when the queue stops being idle.

## Isolation

`TableState.classifyStatement` decides both entering and leaving. We first planned to call a table slow by its cost per key, but a full
query of 3 ms keys delays other tables by 400 ms too. Isolating that view on one connection would have quartered its capacity, so
isolated tables share four. Their queries are sized to 250 ms, well above the threshold of 50 ms, so an overloaded table does not alternate.
A pause of the server isolates a fast table for one statement, which costs it no capacity.

A read that has met a lock remembers that. Otherwise a table with one locked partition could leave isolation before that read's
turn, again and again.

## Measurements

All figures are from a busy machine, with a load average of 30 to 60 on 32 cores.

| Case | Before | After |
|---|---|---|
| 20,000 cold keys of 3 ms, 8,000 reads/s | 2,214 keys cached after 50 s and 52,843 database reads | 19,269 after 23 s; all with 23,113 reads |
| A frozen standby, 500 misses/s | 296 of 7,505 reads failed | None of 7,506 |
| 3,000 misses/s, 10 to 30 s after a brief lock | 78% failed | None |
| Median miss beside a slow view | 218 ms | 1 ms |

Ordinary misses, at 20,000 a second, with the old and the new build running at the same time. The load average was 80 to 135.

| Build | Median of three runs, ms | p99, ms | CPU of the origin; of PostgreSQL, s per 12 s |
|---|---|---|---|
| Old | 7.9, 19.0, 4.2 | 34, 71, 16 | 2.8, 2.0, 3.4; 5.3, 4.2, 6.3 |
| New | 8.4, 20.5, 4.3 | 32, 63, 20 | 2.9, 2.1, 3.4; 5.4, 4.4, 6.1 |

Both answered every read. A first version gave every isolated table the longer statement timeout, and its medians were 5%, 33% and 58% above the old build's.
We suspected that each pause of the machine made the connections plan that second statement. Only keys of over 250 ms use it now.

## A statement's fixed cost

The first estimate was a statement's duration divided by its keys. It was wrong wherever the fixed cost dominates:
[on a slow link](bugs/slow-link-shrank-queries.md), [with many partitions](bugs/partitioned-misses-waited-for-slot.md), and
[after small queries](bugs/pause-after-small-queries-reported-overload.md). One key that takes 300 ms does not show whether two take 300 or 600.

| Option | Result |
|---|---|
| Always try twice the keys | Not built. Keys of 700 ms would exceed their callers' timeout. |
| Fit a line through two statements | Not built. One noisy pair keeps queries at one key, so it needs periodic trials too. |
| **Time a statement without a key** | Chosen. It runs after a statement of over 125 ms, at most once a second, on a connection of its own. |

## Not solved

An isolated table refuses with `UNAVAILABLE` [unless the whole server is slow](saturated-primary.md), so that the client does not back off from
other tables. The client then retries until its own timeout. A refusal that is final for one read would fail sooner, but it needs a new `RefusalReason`, which older clients cannot decode.
