# Cost of the correctness fixes for commits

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

## Method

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
