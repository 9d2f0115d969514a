# The marketplace on one machine: where the time goes

`marketplace.json` on PostgreSQL at scale 0.5 had 99.5% of reads on time in the sale and 85.7% while a lost zone returned. [where-the-time-goes.md](where-the-time-goes.md) has the full size on separate machines.

## The profile of fe91e712

A quiet 32-vCPU AMD EPYC VM, one run per column, with only some of the phases in each run. The figures are from `/proc/PID/task/TID/schedstat`.

| | `sale` | `all_failures` | `zone_loss` | `zone_return` |
|---|---|---|---|---|
| Reads on time, % | 99.48 | 97.87 | 99.96 | 93.37 |
| Median and p99, ms | 0.7, 8.5 | 0.7, 14.0 | 0.5, 5.5 | 0.8, 120 |
| **Cores computing** | **23.7** | **24.5** | **20.9** | **26.7** |
| **Threads waiting for a core** | **28** | **34** | **10** | **43** |
| Primary's backends | 3.9 | 4.6 | 4.3 | 4.4 |
| Replication and replay | 3.5 | 3.5 | 3.0 | 3.5 |
| Standbys' backends and origins | 3.5 | 3.8 | 4.3 | 5.1 |
| Clients' event loops and cache nodes | 7.1 | 7.4 | 5.5 | 6.6 |
| Generators, with the near hits | 1.5 | 1.4 | 1.3 | 1.5 |
| The runner's SQL threads | 1.0 | 0.7 | 0.6 | 0.9 |
| Compilers | 1.8 | 1.7 | 0.8 | 3.2 |

Late reads wait for a core, and not for the protocol. The phase with a whole zone lost is the best one, because it has the fewest processes. Above about 21 busy cores the queue grows although 9 are idle, at 145,000 context switches a second.

| Path of a remote key in `sale` | Keys/s | Mean, ms | Over 9 ms, per second |
|---|---|---|---|
| A hit in the zone's copy | 41,600 | 1.8 | 131 |
| Filled from the owner | 13,900 | 2.8 | 187 |
| The database | 1,840 | 5.6 | 218 |
| Hedged or retried | 790 | 6.0 | 67 |
| After the session's own SQL write | 740 | 4.8 | 57 |

**The limit** is about 6 cores, so the sale took four times the limit. The same writes without fencecache take 1.5 cores on the primary, and replication at most the 3.5 above. 145,000 near hits at 0.43 µs and 58,000 remote hits at 7.9 µs are 0.5. Plain `SELECT`s for 10,000 refreshes at 15 µs and 1,840 misses at 45 µs are 0.2.

## The cost of a read in PostgreSQL

Backend CPU in a tight loop on a standby with 1.5 million rows, after 45 s of the sale's writes. In a run, with cold CPU caches, each costs about twice as much.

| µs | The origin's statement | Its parts | Plain `SELECT` |
|---|---|---|---|
| Per query | 260 | Catalog check 62, last batch 29, settings 26, protocol 19; the rest is mostly the start of the executor | 30 |
| Per key | 46 | The row 12, JSON 6, its summary 6, its outbox rows 8 | 14 |

**Wrong guess:** that the recursion which enforces the byte limit was expensive. With `unnest` in its place, 40 keys took 1,938 µs against 1,968. Three index lookups per key miss the CPU's caches, and that is the cost. So the changes below run fewer queries.

A single miss through a gateway passes ten wake-ups, against two for a prepared `SELECT`. The target of four times that `SELECT` needs fewer hops, which only a PostgreSQL client on the origin's event loop would give. That was not built, because the JDBC driver supplies authentication and TLS.

## Changes to the product

"Quarter" is the same load per process at scale 0.125, with three nodes, clients and standbys on ten cores of a busy machine. Every figure is a single run.

| Change | Its own effect |
|---|---|
| **A standby is polled ten times a second**, and at once for a waiting read. Its answers show its position. | With 100 polls a second, six nearly unread standbys and their origins took 0.9 cores. We had estimated 0.2 from the tight loop. |
| **Refreshes have their own queue.** A miss could share a query with 128 refreshed rows. | Before, a read of the primary took 13 ms in `all_failures`. Not measured by itself; with the polls and the next row, the quarter's standby reads fell from 1.08 to 0.80 cores. |
| **An unread row is refreshed four times on average**, instead of once. Most rows are read about as often as they are written. | Measured without any limit, at scale 0.5: misses of existing rows fell by 12% to 50% in seven phases, and database reads changed by -3% to +9%. The share on time rose in four and stayed within 0.25 points in three. The limit is the ratio of a miss's cost to a refresh's. |
| The next rank refreshes while the owner is out. | A third of the slots had no refresh during the loss of a zone. Not measured by itself. |
| A restarted owner copies from both other zones. | Not measured by itself. |
| After a query of several misses, the next waits as long again, up to 2 ms. | 17% less CPU at 2,500 misses a second per standby, and nothing at 1,200, on idle cores. A flat 2 ms would save more, and delay every miss. |
| A relay compiles less at its start. | Its compiler took 1.8 s instead of 3.9 in the first 8 s. |
| A client's warm-up asks two ranks for hot keys, repeats near hits, and reads the primary. | See below. |

A refresh of a listing that was behind ran the join, whose own writes caused the next refresh of a hot page. A background read now gets no answer for such a key.

## Changes to the runner

These lower the load beside the product. The control has them too.

| Change | Effect |
|---|---|
| The SQL pool opens one connection at a time, before the first write. | A returning client's 32 concurrent logins took 4.6 s of CPU, just as its reads came back. Now 0.5 s. |
| `commit_delay` of 1 ms in the writers' sessions | At 2,900 commits a second with six standbys, senders and receivers fell from 1.15 to 0.90 cores, and from 24,000 context switches a second to 18,000. |
| The checker's version query is inlined. | About 70 µs per call and 16 per key. It is still 18% of the primary's time at scale 1. Ordering writes by time instead would miss violations between overlapping writes, so it stays. |
| `hot_standby_feedback` has PostgreSQL's default, off. | A lost standby's slot no longer stops pruning on the primary; see [the control](where-the-time-goes.md#plain-postgresql). `postgres check` recommended it, and no longer does. |

## The return of a zone

The late reads come in two bursts. Late reads per thousand in the quarter:

| | Seconds 0 to 6 | Second 10 | 11 | 12 | Refused reads |
|---|---|---|---|---|---|
| Before | 37 to 110 | 298 | 309 | 125 | 5,120 |
| The pool, hot keys from two ranks, near hits | 28 to 150 | 193 | 23 | 35 | 1,735 |
| And reads of the primary in the warm-up | 46 to 138 | 84 | 39 | 5 | 0 |

At second 10 the new clients take their traffic back. What remains there is mostly the first call of the runner's own code.

**What stands in the way** is the first burst. Eleven JVMs start on the cores that serve the reads: a client takes 7 s of CPU, a cache node 6.5, an origin 4.7 and a relay 3.3, about half of it in compilers. That is 65 s within eight, beside two crash recoveries. Those, and the cold origins, are the standbys' extra cores in this phase. Starting them at a low priority would only imitate separate machines, and was [removed before](restart-interference.md).

The misses of a lost owner's rows also remain. Three times the table does not hold a second copy of every row, so a lost or slow zone triples the misses.

With zones, a restarted node copies no row of the slots that it does not own. Copying them would add about 20 s of CPU to that first burst. So a quick rolling restart of all zones loses most rarely read rows.

## Repairs charged to the primary

A PostgreSQL origin serves deletes and repairs from memory, outside the primary's read budget. One quarter run of `all_failures` had that, and one had `hasOutboxCopy` return false, so that the origin sends no deletes and each repaired record is a database read.

| Repairs | On time, % | Refused, % | Visibility p99, ms | Database reads per 1,000 keys | Stolen cores of 32 |
|---|---|---|---|---|---|
| With their own budget | 99.38 | 0 | 220 | 74 | 1.3 |
| Charged | 93.26 | 0.89 | 3,949 | 95 | 3.6 |

The sale's writes are five sixths of the budget, so repairs and the misses of lagging standbys do not both fit.

## A long run

27.5 minutes of the sale's writes at scale 0.02, with a transaction open from minute 7 to 17. The outbox stayed at 2,300 to 5,100 live rows. During the transaction it grew from 7 to 49 MiB and the summaries from 7 to 30, while the table itself grew from 86 to 283. None grew afterwards. The origins' resident memory was still rising by 11 MiB a minute, which is probably uncollected garbage: in a second run the primary origin's live heap was 30, 34 and 35 MiB after 160, 280 and 400 s. No long run was made at scale 0.5.

## The catalog

`catalog_sale.json --scale 0.1 --cache-count 16 --client-count 8` had 91.8% on time in `sale` and 97.3% in `all_failures`, in one run on 20 cores of a busy machine. It used 14 cores while 18 to 30 threads waited, and the generators alone were 13 to 21 ms late at p99.9. So the run shows no violation, and little about speed.

## All changes together

51184ef9 and fe91e712 ran alternately at scale 0.5, each with its own runner. A star marks a run with over 500 s of steal time. Percent of reads on time:

| Phase | 51184ef9 | fe91e712 |
|---|---|---|
| `sale` | 57.7\*, 99.70, 99.78 | 86.5\*, 96.2\*, 98.83 |
| `cache_restart` | 82.0\*, 99.32, 99.46 | 51.7\*, 91.6\*, 98.95 |
| `all_failures` | 97.8\*, 99.78, 99.84 | 56.7\*, 78.4\*, 99.18 |
| `zone_degraded` | 82.1\*, 99.91, 99.95 | 82.4\*, 82.8\*, 99.63 |
| `zone_loss` | 80.6\*, 99.98, 99.98 | 93.2\*, 93.8\*, 99.90 |
| `zone_return` | 64.0\*, 97.76, 96.51 | 77.3\*, 85.5\*, 89.77 |

The quiet sale took 21.5 to 22.5 cores, against 25.1. That includes the changes to the runner. **One thing got worse:** with steal time, 13.8% of the sale's reads failed, against at most 2.4% in any earlier phase. Load shedding is the suspect, and was not confirmed.
