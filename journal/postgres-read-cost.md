# What a read costs PostgreSQL and its origin

## Problem

In the sale at scale 0.5, each of six standbys gets about 250 misses and 2,000 refreshed keys a second, and the primary 630 misses.
Nearly every miss was a query of its own, and seven eighths of that query is a fixed cost. One standby at that rate spent about
0.2 cores in its backends and 0.1 in its origin's event loop and JDBC threads.

Instruction counts are thousands per read, from callgrind on a backend of PostgreSQL 15 that the origin's own code drives, with rows of 1 KB.
Times are from a shared machine with a load average of 50 to 130. The variants of one comparison ran at the same time, once.

## The statement

| | 1 key | 4 keys | 128 keys |
|---|---|---|---|
| A plain `SELECT` | 59 | 99 | 1,777 |
| The same as JSON, which is the floor | 91 | 225 | 5,772 |
| ea6ee852 | 716 | 1,060 | 12,579 |
| With the later bug fixes | 724 | 1,069 | 12,585 |
| + fewer expressions, and no marker lock | 668 | 1,026 | 12,417 |
| + settings kept on the session | 539 | 896 | 12,279 |

**Fewer expressions.** PostgreSQL initializes every expression of a prepared statement for each execution, which was 306 of the 724.
The statement no longer returns keys or byte totals, which the origin has. Only `SessionCleaner` looks for the marker lock, and only in
transactions that have an id, so reads do not take it.

**Settings on the session.** `BEGIN`, sixteen settings and `COMMIT` made a read safe behind a transaction pooler. On a direct session,
`ReadSession` keeps the settings after 64 reads in a row, and resets them before any other SQL. A backend's time fell from 375 to 320 µs
for one key, and from 1,540 to 1,460 for 40. The origin's 79 µs did not change.

| Not kept | Result |
|---|---|
| A separate pool for reads | Not built. It needs more idle connections, and a read's task also loads the catalog and writes. |
| `unnest` instead of the recursion | 81 instead of 96 per key, but it cannot stop at the byte limit. An earlier attempt gained 1.5% of the time. |
| The digest inlined into `is_prefix_tracked` | 36 less per query, for a second copy of the digest's definition |
| The same function as separate PL/pgSQL statements | 4 more |
| The catalog check inlined into the read | Not built. Behind a pooler without prepared statements, each read would plan its seven scans. |
| `json_send` instead of `convert_to` | 4 less per key, but the application's fallback runs that expression in any client encoding |

## Merging

The old rule waited only after a query of several reads, so independent misses rarely started to merge. A flat delay would slow a
few callers in a closed loop severalfold. `ReadMergeWindow` instead waits for up to 3 ms, until as many reads wait as were pending at the end of the
last query. A fixed set of callers reaches that count at once.

Misses with Poisson arrivals on the primary, before and after this change alone:

| Misses/s | PostgreSQL, ms/s | Origin, ms/s | Median, ms | p99, ms |
|---|---|---|---|---|
| 250 | 160, 160 | 102, 102 | 1.4, 1.5 | 6.5, 6.2 |
| 630 | 232, 193 | 154, 142 | 1.4, 1.9 | 6.2, 9.6 |
| 1,250 | 327, 214 | 228, 166 | 1.5, 2.2 | 5.1, 6.5 |
| 4,000 | 327, 256 | 225, 184 | 2.7, 3.3 | 5.3, 6.1 |

A window of 5 ms was not built, because it leaves too little of a deadline of 10 ms.

**A window of 10 ms and 64 keys for refreshes** is in c110356c, and was removed in 94f1c0b5. With three cache nodes a batch has about 27 keys, and no gain
showed. It was not measured with 80 nodes. Wrong guess: that it had caused 20% to 45% more misses. Those remained without it. The runs' preload had
failed up to 7% of its reads on the busy machine, and with a slower preload the misses were equal.

## All changes together

One standby at the read rate of scale 0.5 (`--scale 0.083`, one replica, three cache nodes), in ms of CPU per second:

| | Before | After |
|---|---|---|
| Its backends | 206 | 181 |
| Its origin's event loop and JDBC threads | 90 | 90 |

With 1,250 misses a second on the primary, its backends fell from 259 to 169 and its origin from 171 to 137.

## What stands in the way

- **The fixed cost is still about 450.** The catalog check has 190 of it, mostly the start of seven scans, and the start of `summarize_writes` 110.
- **A key costs 92:** the row and its JSON about 48, its version 31, and the recursion the rest.
- **A standby's misses are too sparse to merge** within their deadline.
- **The origin's profile is flat.** A fifth of its samples are the kernel's task switches and wake-ups, and a miss passes between two threads twice. Only a
  PostgreSQL client on the event loop would avoid that.
- **Polls.** A standby's own poll costs 347, ten times a second. Every origin also polls every server five times a second, for 563 each: an estimated
  0.1 cores of backends with six standbys. Standbys' origins could poll each other less often, but those polls record promotions, so they were left.
