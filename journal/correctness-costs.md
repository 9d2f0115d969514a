# Cost of the correctness fixes

## Commits

The figures cover all fixes between 26d684c and cc8068d; none isolates one fix. Each is the median and range of three runs, with the commits alternating on one otherwise idle 32-vCPU AMD EPYC machine with PostgreSQL 15.18.

| Measurement | 26d684c | cc8068d |
|---|---|---|
| Built-in store: leader CPU per write, µs | 43.3 (41.1-62.1) | 42.2 (41.5-42.8) |
| Built-in store: followers' CPU per write, µs | 53.1 (52.3-95.2) | 54.9 (53.7-55.0) |
| Built-in store: median commit latency, ms | 14.4 (14.3-17.4) | 15.0 (14.6-15.0) |
| One pipelining gateway connection, built-in store, commits/s | 11,855 (11,161-12,415) | 8,160 (8,052-8,244) |
| One pipelining gateway connection, PostgreSQL, commits/s | 2,586 (2,281-3,061) | 115 (106-119) |
| PostgreSQL with one listed standby: median commit latency, ms | 8.2 (8.1-8.3) | 9.9 (9.3-10.9) |

The store's three medians are within the earlier ranges. A pipelining connection loses 31% of its rate on the built-in store and 96% on PostgreSQL, where it now [commits one command per round trip](bugs/pipelined-commits-share-transaction.md). A commit with a standby takes 20% longer.

The gateway's later checks for resent and abandoned writes, and the withdrawal of attempts, cost nothing measurable on that pipelining connection to the built-in store: 7,719 commits/s (6,086-8,450) at 7c2700e, and 8,084 (7,707-8,251) at 2db65d8.

### Method

The store's figures are the second interval of `./fencecache bench store --replicas=1 --rows=20000 --intervals=2 --interval-s=4`, which offers 25,000 writes/s. No write failed.

Each other figure uses a new cluster from `./fencecache up --gateways 1 --caches 1 --relays 1`, and is the second of two consecutive runs of:

```sh
redis-benchmark -p PORT -c 1 -P DEPTH -n COUNT -r 2000000000 --csv DB.PUT t:__rand_int__ '{"v":1}'
```

| Database | Further options of `up` | `DEPTH` | `COUNT` |
|---|---|---|---|
| Built-in store | `--replicas 1` | 100 | 20,000 |
| PostgreSQL | `--postgres-url URL` | 100 | 600 |
| PostgreSQL with an asynchronous standby | `--postgres-url URL --replica-url URL` | 1 | 200 |

On PostgreSQL the table is `t(id text primary key, v int)`, and `-a` passes the contents of `secrets/commit.credential`. Keys are random, so practically distinct. The runs last seconds or less and JIT warm-up is incomplete, so the figures compare the commits and are not peak rates.

## Isolation, value conversion and epochs on PostgreSQL

The later build is edd5911 with the changes of e4ff2d3, 862e553 and c4d6aab, and a discarded one that affected only unknown outcomes. Figures are the median and range of three runs on the same kind of machine.

| Inserts | Connections | `COUNT` | 7c2700e | Later build |
|---|---|---|---|---|
| Median latency, ms | 1 | 200 | 9.2 (8.4-9.8) | 9.9 (9.8-10.3) |
| Commits/s | 256 | 30,000 | 7,726 (7,698-8,021) | 8,378 (7,913-8,618) |
| One composite column, commits/s | 256 | 20,000 | 8,042 (7,949-8,100) | 7,334 (6,866-7,770) |
| An empty deferred trigger, commits/s | 64 | 4,000 | 2,569 (2,296-2,651) | 2,540 (2,472-2,599) |
| Default level `serializable`, commits/s | 256 | 15,000 | 7,837 (6,815-7,862) | 5,183 (5,158-5,248) |

A single commit takes 0.8 ms longer, composite values lose 9% of their rate, and `serializable`, which 7c2700e ignored, costs 34%. The other two rates did not fall.

The [method](#method) is the same, without pipelining. The rows run in this order on one cluster, after 20,000 commits of warm-up. The tables have four `int` and four `text` columns, or a composite of one of each.

## Deadlines, read limits and failover state on PostgreSQL, and the gateway's input

These cover PostgreSQL's check of the commit deadline, the byte limit of its reads, the origins' failover file, HTTP decoding on demand and the wider detection of resends. Figures are the median and range of three runs on the same kind of machine. Its host delayed the first run of each commit, which gave nearly all the worst values.

| Measurement | Connections | `COUNT` | 954a4ea | 84cb0e0 |
|---|---|---|---|---|
| PostgreSQL, commits/s | 256 | 25,000 | 7,418 (6,755-8,648) | 8,559 (6,064-8,818) |
| PostgreSQL, median commit latency, ms | 1 | 200 | 8.4 (8.1-9.5) | 8.5 (8.4-12.7) |
| PostgreSQL, `PRIMARY` reads of absent rows/s | 64 | 40,000 | 7,902 (4,546-8,264) | 7,309 (5,651-7,453) |
| Built-in store, commits/s, `DEPTH` 100 | 1 | 20,000 | 9,107 (5,640-9,355) | 8,104 (7,262-8,507) |
| RESP hits of one key, thousands/s, `DEPTH` 16 | 50 | 1,000,000 | 1,020 (663-1,089) | 1,096 (655-1,104) |
| HTTP hits of one key, thousands/s (`wrk -t4 -d4`) | 64 | | 25.8 (24.9-27.1) | 23.8 (18.7-28.7) |

In the two undisturbed pairs, reads from PostgreSQL lost 6% and 12%, and a pipelining connection's commits 9% and 11%. The HTTP rate fell in two pairs and rose in one.

The [method](#method) is the same, with one asynchronous standby on PostgreSQL.

The same measurement of 7c2700e against 954a4ea covers the origin's check of the deadline, the earlier failover fixes and the gateway's buffer limits. Two medians fell below the earlier range: HTTP hits from 30.7 (27.0-35.2) to 25.9 (19.7-27.6) thousand/s, and PostgreSQL reads from 7,457 (6,847-8,595) to 6,180 (6,091-8,534) per second.

## Queued writes, reports of first writes and checks of failover candidates

These cover the gateway's timer for queued commits, its token checks and its report of each connection's first write, and the origins' checks of a database's name, their configuration and restored candidates. Figures are the median and range of three runs on the same kind of machine, by the same [method](#method), with one asynchronous standby on PostgreSQL.

| Measurement | Connections | `COUNT` | 6c540fc | 4153844 |
|---|---|---|---|---|
| PostgreSQL, commits/s | 256 | 25,000 | 6,676 (6,450-8,636) | 8,075 (7,759-8,894) |
| PostgreSQL, median commit latency, ms | 1 | 200 | 9.4 (8.3-12.3) | 8.3 (8.2-8.4) |
| PostgreSQL, misses of absent rows/s | 64 | 40,000 | 14,235 (11,468-18,605) | 14,717 (14,114-15,355) |
| Built-in store, commits/s, `DEPTH` 100 | 1 | 20,000 | 7,962 (7,168-8,130) | 7,713 (6,759-8,467) |
| Built-in store, two gateways, one commit per connection (`-k 0`), commits/s | 32 | 5,000 | 2,521 (2,283-2,546) | 2,698 (2,345-2,737) |
| RESP hits of one key, thousands/s, `DEPTH` 16 | 50 | 1,000,000 | 837 (797-854) | 871 (787-947) |

No median is worse than the earlier range, which is too wide to show a cost of a few percent. `redis-benchmark` sends no library name, so checks that depend on one did not run. The Spring starter's changes were not measured.

## List views

One Java client reads 5,000 lists/s, uniformly from 200, and commits 200 edits/s to their 4,000 rows on PostgreSQL, through two cache nodes and one relay. The edited column is not in the view. Figures are the median and range of three runs of 3 s, on the same kind of machine.

| Reads by the editing session | 26d684c | [View floors](bugs/list-view-missed-own-write.md) (2ec58b2) | View floors that wait for the stream |
|---|---|---|---|
| From the near cache | 100% | 9.9% (9.7-10.0) | 11.0% (10.8-11.6) |
| From the database | 0 | 81% (79-81) | 0 |
| Median latency, ms | 0.006 (0.005-0.006) | 1.9 (1.7-2.2) | 0.23 (0.20-0.24) |
| p99 latency, ms | 0.02 (0.02-0.04) | 6.9 (6.4-7.3) | 3.5 (2.7-3.8) |

If other sessions make the edits, 99% of the reads are near hits. Gateways were not measured; their callers share one session, so the table should apply to them.

## Spring reads after a POST

One user repeats a request with two cache reads for 1.5 s, on one Tomcat server with incomplete JIT warm-up. Figures are the median latency in ms, as the median and range of three runs.

| User | Other SQL writes | 26d684c | 2ec58b2 |
|---|---|---|---|
| Only reads | None | 1.9 (1.2-2.9) | 1.9 (1.2-3.4) |
| Only reads | One per 4 ms pause | 2.0 (1.3-2.3) | 1.9 (1.3-2.7) |
| Sent a POST in the last 30 s | None | 2.0 (1.2-2.2) | 9.8 (8.1-14.7) |
| Sent a POST in the last 30 s | One per 4 ms pause | 2.3 (1.3-2.6) | 15.9 (12.6-18.4) |

Each read of such a user waits for a probe, which adds 4 to 7 ms.
