# Which written rows to refresh

## Problem

[Refreshes](sql-writers.md#new-values) raised the database reads in the marketplace's `sale` from 26 to 67 per 1,000 keys, and the target was 35. While the standbys lagged, they also took over four fifths of the primary's read capacity, and 1.6% to 2.4% of reads [failed at full size](where-the-time-goes.md#why-reads-fail).

All counts below are per 1,000 keys read. The sale writes 62 rows per 1,000.

## The floor is 47, and not 35

**Wrong guess:** that most refreshes are never read. The least popular of the 3 million rows is read every 110 s and written every 150 s, so even its new value is read 58% of the time. A row with read rate `r` and write rate `w` needs `rw / (r + w)` database reads a second, with or without refreshes. That sums to 47. Read-backs and absent keys add about 7.

The earlier 26 was a transient. `sale` lasts 15 s, and most readers of the rows that it writes come in later phases.

We simulated each key's Poisson reads and writes at the real rates, after the preload's one read. Near caches hide the reads of keys above 0.7 a second. An owner sees its zone's reads, and one fill per version from each other zone. The model has no memory limit, read-backs or absent keys. It gave 59.6 refreshes in `sale`, where a run at scale 0.5 had 59.8.

Each cell has refreshes + misses. The cost counts a miss as four refreshes. The column of `sale` has a sampling error of about 2.

| A written row is refreshed | In `sale` | Mean of the next 260 s | After 50 min | Its cost |
|---|---|---|---|---|
| Never | 0 + 22 | 0 + 43 | 0 + 47 | 189 |
| If it is hot | 8 + 14 | 8 + 36 | 8 + 40 | 166 |
| Oracle: its read rate is above 0.04 | 21 + 7 | 21 + 23 | 21 + 28 | 132 |
| Oracle: above 0.02 | 33 + 4 | 33 + 15 | 33 + 18 | 106 |
| Its hits per second of the entry's age are above 0.02 | 23 + 8 | 25 + 21 | 24 + 26 | 126 |
| Its old value had two hits | 22 + 7 | 29 + 19 | 31 + 21 | 114 |
| One hit | 38 + 5 | 43 + 11 | 43 + 12 | 91 |
| Before: an unread refresh is the last with probability 1/4 | 60 + 0.3 | 58 + 1.9 | 56 + 2.9 | 68 |
| **Until four refreshes in a row are unread** | 61 + 0 | 60 + 0 | 61 + 0.3 | 62 |
| Oracle: a read before the next write has a probability above 1/4 | 60 + 0 | 61 + 0 | 61 + 0 | 61 |
| Oracle: it will be read | 46 + 0 | 48 + 0 | 47 + 0 | 47 |

Every rule that reaches 35 in `sale` has at least 19 misses later, in the phases with faults. For other traffic, the costs after 50 minutes are:

| Traffic | Before | **Four unread** | Two hits | Oracle with the rates |
|---|---|---|---|---|
| Zipf 1.2 | 63 | 61 | 78 | 56 |
| Zipf 1.5 | 20 | 20 | | 16 |
| Ten times the writes | 577 | 565 | 643 | 505 |

So a better estimator could save at most a fifth, and nothing in the marketplace.

## Runs

These are single runs with 3 cache nodes, clients and standbys, and TLS. Each pair ran side by side, at a load average of 50 to 130 on 32 cores. Latency therefore means little, and failed reads in the preload add misses to the first phases.

The rule of two hits (b81eed96, reverted), at scale 0.06:

| Seconds of the sale's writes | Four unread: refreshes + misses | Cores, all processes | Two hits | Cores |
|---|---|---|---|---|
| 0 to 15 | 57 + 12 | 3.17 | 17 + 22 | 3.28 |
| 15 to 45 | 61 + 11 | 2.86 | 21 + 31 | 3.09 |
| 45 to 75 | 61 + 9 | 2.80 | 24 + 34 | 3.12 |

The count of four against the random draw, in another pair: 60.9 + 9.5 against 58.0 + 11.6 from second 75 to 105. The standbys took 0.59 cores against 0.66, which is within the noise. The count takes one byte per entry.

## While every standby lags

A refresh can wait for a standby, and a reader that comes first then misses on the primary. The model's reads of the primary, at a lag of 8 s:

| Read from the primary at once | Refreshes + misses |
|---|---|
| Every row | 60 + 0.3 |
| Hot rows; the others are dropped | 8 + 12, and the dropped rows miss later |
| Hot rows; the others wait | 8 + 13 |
| Rows that were read during the last 8 s | 16 + 9 |
| Rows with three hits | 22 + 5 |
| Oracle: a read during the lag has a probability above about 1/4 | 24 + 4 |

A threshold of three hits would fit only this lag and these rates. With flat popularity, two thirds of the rows are read within 8 s. So `DeferredRefreshes` counts the misses of waiting rows for each number of hits, and stops deferring those of which over a quarter are missed. A refresh that the primary refuses now waits too, instead of being dropped.

| `replica_lag`, before and after | Keys at the primary | Misses | Dropped refreshes | Cores of the primary |
|---|---|---|---|---|
| Scale 0.06 | 51, 24 | 15, 18 | 6.3, 0 | 0.95, 1.10 |
| Rates of scale 0.1, on fewer rows with a lag of 4.8 s | 60, 30 | 13, 20 | 2.1, 0 | 1.18, 1.22 |
| The same, with the origin stopped for 250 ms every 2 s | 57, 31 | 17, 20 | 6.9, 0.4 | 1.12, 1.13 |
| `all_failures`, scale 0.06 | 39, 23 | 45, 42 | 3.4, 1.0 | 0.97, 0.90 |
| Uniform reads, scale 0.03 | 53, 50 | 27, 29 | 8.1, 2.2 | 0.72, 0.72 |
| Memory of half the table, scale 0.03 | 26, 25 | 152, 151 | 0, 0 | 0.64, 0.63 |

**The primary's CPU does not fall at these rates**, and the share on time was up to 0.9 points lower in the first three rows. Each miss is a query of its own there. The primary and its origin, with only misses:

| Misses a second | 185 | 460 | 1,400 | 3,700 | 7,400 |
|---|---|---|---|---|---|
| Cores | 0.24 | 0.39 | 0.64, 0.66 | 0.78, 0.68 | 0.80 |

A further miss costs about 270 µs below 1,400 a second, and under 60 µs above. A refresh cost 80 µs in a quiet run at scale 0.5. At full size, where read-backs alone are 1,250 a second, we therefore estimate a saving of 0.7 cores. That is not measured.

The table's runs deferred in every lag. Because that only adds misses beside a primary with spare capacity, **a node now defers only for 5 s after the primary has failed a refresh or has taken over 40 ms for one**.

## All changes together

55dc9a06 and cc14da1e, side by side as above. The second also has some changes to the trigger and the origin. No run had a violation.

| Before and after | Refreshes | Misses | Keys at the primary | On time, % |
|---|---|---|---|---|
| `sale`, scale 0.06 | 58, 59 | 8.3, 8.2 | 3, 3 | 99.985, 99.990 |
| Its writes, seconds 75 to 105 | 58, 61 | 10.8, 7.7 | 3, 3 | 99.94, 99.93 |
| `replica_lag` | 56, 54 | 11.1, 13.3 | 54, 32 | 99.96, 99.97 |
| `all_failures` | 45, 44 | 43, 42 | 41, 26 | 98.6, 98.7 |
| `zone_loss` | 33, 35 | 69, 67 | 4, 3 | 99.42, 99.46 |
| `catalog_sale`, scale 0.02: `sale` | 73, 73 | 44, 44 | 5, 5 | 99.88, 99.97 |
| `listing_sale`, scale 0.02: `sale` | 87, 87 | 17, 14 | 4, 4 | 99.93, 99.97 |
| `flash_sale` on the built-in store, scale 0.03: `sale` | None | 12.4, 12.3 | 0, 0 | 99.996, 99.990 |

From second 75 to 105, the standbys took 0.68 cores before and 0.60 after.

## What stands in the way

- **35 reads** need values that do not come from a read, such as those in the WAL.
- **The failed reads at full size were not reproduced** in a pair of runs. One run of the old code alone failed 0.4% during stalls of the machine. A pair with the runner's `pause` fault failed 0.3% before and 2.5% after, but its pauses of 250 ms lasted for seconds, and the old code escaped three of them. With exact pauses, neither failed a read.
- **Faults cause more misses than writes do.** At scale 0.5, the phases from `cache_restart` on have 19 to 31, against 8 to 9 before. Their rows are lost or out of reach, so no rule for refreshes helps.
