# Late and refused reads on PostgreSQL

`catalog_sale` had 51% of reads on time in `sale` and refused 21% in `all_failures`. `flash_sale_sql` had 63% to 90% on time in `backlog`. There were four causes. Each figure below is from one run on a 32-vCPU machine that other work shared, and no run had a violation.

## The runner's JVMs had the CPU weight of one process

In `sale`, `vmstat` showed 87 runnable threads while the CPUs were 24% idle. Every PostgreSQL process calls `setsid()`, and Linux autogroups give each session the same weight. One sample had 73 PostgreSQL sessions, and 92 JVMs in one session, with up to 23 threads queued on one CPU and none on another. The built-in store has no such competitor.

The clients took the queues for congested cache nodes and batched 279,000 reads, which added their own delay. `fencecache run` now starts each process in its own session, as `fencecache up` does.

`./fencecache run workloads/catalog_sale.json --database postgres --cache-count 16 --phases sale,backlog,all_failures`, with the changes of the next sections:

| | One session | A session per process |
|---|---|---|
| Busy CPUs outside the nodes and clients, in `sale` | 8 | 13 |
| `sale`: on time, p99 | 56.2%, 420 ms | 90.5%, 24 ms |
| `backlog` | 60.5%, 182 ms | 90.4%, 34 ms |
| `all_failures` | 74.1%, 171 ms | 87.8%, 105 ms |
| Refused in `all_failures` | 1.06% | 0.74% |

The sessions also raise the run's weight against the other work, and these runs do not separate the two effects. In the second, the machine was 92% busy, and 8% of the writes in `all_failures` timed out.

`./fencecache run workloads/flash_sale_sql.json --database postgres --scale 0.1`. The first run had `--phases backlog`, so its JVMs had run for 60 s less. Both had 7 more busy CPUs in that phase. The runs with a session per process were confined to 30 CPUs.

| | One session | A session per process |
|---|---|---|
| `backlog`: on time, p99 | 66.5%, 206 ms | 98.65%, 11 ms |
| `backlog`: visibility p99 | 1.29 s | 0.56 s |
| `backlog`: median write | 2.4 ms | 3.8 ms |
| `sale`, `hot_keys`, `replica_lag` | | 99.59%, 99.81%, 99.56% |
| `cache_restart`, `all_failures` | | 96.57%, 98.17%, with no read refused |

No fault phase meets its on-time target. PostgreSQL no longer outweighs the JVMs, so writes are slower: 5,726 timed out in `all_failures`, which fails the write condition.

## Reads with session floors starved the gap repairs

After `observeDatabaseCommits()`, a session's reads have `HIGH` priority for 4.5 s. Repairs yielded to them, and took only the tokens that were free on arrival. A slot that fell behind sent more such reads to the primary, which left less for repairs. On 96 machines, repairs got 7,875 of the primary's 75,524 reads, and nodes fell 21 s behind.

## Reads after a write waited for timers

They waited for the origin's 10 ms poll and the relay's 25 ms interval, or for the 150 ms timeout in a backlog. They are 0.4% of reads, so no phase could reach 99.9%.

| Change | Its own effect |
|---|---|
| A node requests the awaited position from its relay, and the relay from the primary | Median read after a page edit in `sale`: 24 to 5.4 ms |
| In a backlog the client also reads a replica | In `backlog`: 153 to 7.7 ms, measured together with the last row, for 47% more replica reads |
| Reads leave tokens for urgent repairs, whose share rises from 75% to 85% | Answered in `SqlBacklogTest`'s overload: 83.2% to 91.3% |
| A waiting read makes its slot's repair urgent, and the slot advances without another heartbeat | 91.3% to 91.9% |

All four, with `--scale 0.03 --cache-count 4 --client-count 3`, in one session:

| | Before | After |
|---|---|---|
| `sale` on time | 99.43% | 99.80% |
| `backlog` on time | 99.06% | 99.24%, on a machine twice as busy |
| `all_failures` on time | 87.3% | 96.8% |
| `all_failures` refused | 11.0% | 0.64% |

Shorter intervals for every batch were not tried: they cost each cache node packets whether or not a read waits.

## A forwarded read could fail its batch

When a rising rate ended forwarding, the batch delay could exceed the 8 ms that a queued `ForwardedGet` may carry. Encoding it threw, and the rest of the batch timed out: 102 internal errors in one run.

## The budget of `all_failures`

At scale 0.1 the primary admits 2,970 reads a second. Repairs that keep slots within 0.5 s take about 2,250, as measured in `backlog`. For Zipf reads and edits and 8 s of replica lag, refills of recently written keys need an estimated 1,000 more. The deficit of about 280 a second is 0.9% of the requests for 25 of 35 s, so the ceiling is about 99.4% answered. The runs answered 98.9% and 99.3%.

On time, the ceiling is lower. With the relays throttled, the replicas behind and no spare read, only the next slot heartbeat proves a new floor, and heartbeats are 101 ms apart. During the faults that makes late the reads after writes (0.7% of reads) and the same sessions' other reads in the next 70 ms (0.8%). The estimated ceiling is 98.3%.

## Wrong guesses

- **The fingerprint.** It costs 0.23 ms per query of pages, 0.06 ms per query of sellers and 0.9 ms per round: about half a core in `sale`. It was left as it is.
- **Hot keys that wait for a round.** Only 2% of the database reads in `sale` reach the primary.
- **The removal of CPU pinning and pacing since 31cc311** was the first suspect for `flash_sale_sql`. It was not tested by itself.
