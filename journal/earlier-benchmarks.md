# Earlier benchmarks

This was the manual's page of figures at commit 681c5cc5. [Benchmarks](../docs/benchmarks.md) has the current ones.

The figures are of commit 8ff3121 unless another is named. They precede the correctness fixes after 26d684c, which [slow pipelined commits, commits with standbys, and some reads after a write](correctness-costs.md), and lower the [commit rate of some PostgreSQL tables](../docs/postgres.md#values-and-commits). A read is on time if it is answered correctly within 10 ms of its scheduled start; [Running workloads](../docs/workloads.md#scoring) has the rules. No run of fencecache had a wrong answer or a lost write.

## On separate machines

These runs use the packaged archive, TLS and the [commands for many machines](../docs/workloads.md#many-machines) on 117 VMs: 3 group members, 6 replicas, 3 relays, 80 two-core cache nodes, and 25 four-core load machines with four clients each. The workload files are edited to 1 million rows and a 40 s warm-up. Traffic crosses a software tunnel with a round trip of 2 ms, and the load machines lose 4% to 13% of their CPU time to other guests (steal time).

The other systems ran on the same machines: the release 31cc311 without its runner's client tuning; Valkey with Lettuce, tracking and Caffeine (`--system valkey-tracking`), whose stale answers count as correct; and an echo with no cache logic (`--system echo`).

### The flash sale with 100 clients

`flash_sale.json --client-count 100`: 400,000 reads/s and 25,000 writes/s, 103 million answers a run. Each figure is one run's worst phase, and the systems alternated. The third runs lacked one or two cache machines, and the CPU figures of the later runs omit them.

| | fencecache | 31cc311 | Valkey | Target |
|---|---|---|---|---|
| Reads within 10 ms, % | 94.5, 93.0, 96.2 | 82.1, 75.9, 78.0 | 39.3, 37.7 | 99 |
| On load machines with under 5% steal time | 97.4, 98.0, 96.7 | 90.8, 92.0, 94.3 | 60.4, 63.0 | |
| Listings within 10 ms | 73.2, 67.9, 80.2 | 56.7, 53.4, 54.4 | 5.6, 5.0 | 95 |
| Reads within 50 ms | 99.69, 99.55, 99.74 | 96.42, 97.45, 98.14 | 80.75, 78.01 | 99.9 |
| Writes within 100 ms, outside `primary_crash` | 73.3, 3.2, 98.3 | 98.3, 97.9, 96.5 | 78.4, 77.7 | 99.9 |
| Visibility p99, ms | 189, 180, 181 | 175, 172, 164 | 25,690, 26,083 | 250 |

Every target but visibility is **missed**, and the score does not count, because of the writes. Their two lowest figures are phases in which the leader's machine lost half of its CPU time: the measured commit did not replace a slow leader, and in the second run it refused 132,000 commits. Of Valkey's answers, 15% to 17% broke a promise.

| In `sale`, medians | fencecache | 31cc311 | Valkey | Echo, one run |
|---|---|---|---|---|
| Reads within 10 ms | 96.5% | 82.1% | 51.4% | 67.6% |
| Keys answered in the client | 61% | 33% | 12% | 0 |
| Packets and bytes per key, at the clients | 1.16, 2,130 | 1.86, 1,400 | 3.31, 1,400 | 2.18, 1,410 |
| CPU per key of clients with their generators, and of nodes, µs | 68 + 38 | 69 + 36 | 82 + 41 | 70 + 31 |
| Database reads per 1,000 keys | 4 | 6 | 82 | |

The target of half the CPU is **missed**. The [roofline](small-client-roofline.md) at this local share is about 0.9 packets per key, and the [profiles](hundred-clients.md#profiles) are led by system calls, wake-ups and TLS.

### Other workloads

One run each. Percent of reads within 10 ms / within 50 ms:

| Workload | fencecache | 31cc311 | Valkey |
|---|---|---|---|
| `sale_ramp.json` at 267,000 reads/s | 95.0 / 99.6 | 89.0 / 99.4 | 62.3 / 96.1 |
| At 400,000 | 95.8 / 99.9 | 88.3 / 99.5 | 45.6 / 93.2 |
| At 533,000 | 91.6 / 99.6 | 81.5 / 98.95 | |
| At 800,000 | 87.4 / 98.5 | 67.2 / 99.4 | |
| `flash_sale_low_skew.json`, worst of `sale`, `cache_restart` and `all_failures` | 76.0 / 97.2 | 63.2 / 98.4 | 22.9 / 61.2 |
| `small_memory.json`, worst phase | 70.1 / 90.3 | 57.6 / 89.6 | 23.4 / 67.7 |
| `flash_sale.json` with 16 clients on 16 machines, worse of `sale` and `cache_restart` | 97.4 / 99.85 | 98.6 / 99.99 | |
| `daily_events.json`: a hot key of 256 KiB | 94.3 / 99.2 | | |
| All cache nodes restart within 80 s | 95.5 / 99.9 | | |
| All clients restart within 31 s; 0.17% of reads fail | 90.0 / 98.2 | | |

These targets against 31cc311 are **missed**: twice the rate at 99% within 50 ms, a third as many late reads with low skew or small memory, and no slowdown for 16 clients. In its worst phase `small_memory.json` exceeds the database's capacity, and 4.7% of reads are refused.

### Growth

One run each, with [details in the journal](many-machines.md#256-nodes-against-32).

| Run | Result | Target |
|---|---|---|
| `growth.json` with 10 million rows: 4 million keys/s on 32 nodes and 100 clients of 4 cores (594d01f8) | **99.28% to 99.55%** within 50 ms; 99.96% or more on load machines with under 5% steal time | 99.9% |
| `read_ramp.json`: reads/s per node at which the median load machine has 99% within 50 ms (16a348de) | 34,000 with 32 nodes and 4,000 with 256: **12%** | 90% |

## On one machine

A 32-vCPU AMD EPYC VM, with the load generators on it. `flash_sale.json` with 1 million rows, TLS, 12 nodes and 12 clients ran at 594d01f8 and 2121c4d alternately, with shorter phases and steps like those of `sale_capacity.json`. Percent on time in three runs; in the first, the hypervisor took up to 9 cores:

| Reads/s | Reads | At 2121c4d | Writes | At 2121c4d | Cores in the last run, and at 2121c4d |
|---|---|---|---|---|---|
| 400,000 | 64.5, 99.991, 99.999 | 72.4, 99.84, 99.98 | 15, 100, 100 | 29, 100, 100 | 15.5, 20.6 |
| `cache_restart` | 99.64, 99.92, 99.96 | 78.0, 97.7, 99.33 | 100, 100, 100 | 43, 88, 99.87 | 17.3, 20.5 |
| 1.2 million | 67.8, 99.81, 99.86 | 59.1, 96.3, 98.8 | 29, 100, 100 | 1, 98.1, 100 | 21.5, 25.6 |
| 1.8 million | 28.5, 99.0, 99.1 | 16.4, 76.1, 96.4 | 0, 100, 100 | 0, 78, 99.87 | 23.6, 26.5 |
| 2.4 million | 14.9, 93.5, 97.8 | 0.1, 19.6, 67.8 | 0, 99.98, 99.97 | 0, 27, 92 | 25.2, 27.9 |
| 3.6 million | 0, 58, 60 | 0, 0, 4 | 0, 87, 87 | 0, 0, 5 | 28.2, 30.7 |

With 80 nodes and `--scale 0.1`, single runs had these percentages of reads on time and cores:

| Phase | f9cf006c, 53715282 | Cores | 2121c4d | 31cc311 |
|---|---|---|---|---|
| `rolling_restart`, before the restarts | 99.993, 99.997 | 11.9, 10.7 | 99.942 with 16.2 | 100.000 with 10.7 |
| During them | 99.916, 99.917 | 19.2, 19.2 | 98.4 with 23.4 | 99.996 with 17.4 |
| `flat_popularity`, with lag and a restart | 99.32, 99.52 | 16.6, 15.8 | 97.9 with 21.3 | 99.954 with 14.3 |

The runner of 31cc311 pinned processes and gave starting nodes a low priority. These targets are [**missed**](capacity-limit.md): 99.9% at 2.4 million reads/s, half the CPU of 2121c4d, and the on-time share of 31cc311 in restarts.

## PostgreSQL

### The marketplace on one machine

Three runs of 51184ef9 on a 32-vCPU AMD EPYC VM, which also holds seven PostgreSQL servers and the load generators. The workload was cut to six phases, at their full length. The hypervisor took much of the CPU time in the first run, so the last three columns are of the other two. No run had a violation.

```sh
./fencecache run workloads/marketplace.json --database postgres --set tls=true --scale 0.5 --cache-count 12 --client-count 12
```

| Phase | Reads within 10 ms, % | Writes within 100 ms, % | Visibility p99, ms | Database reads per 1,000 keys |
|---|---|---|---|---|
| `sale` | 57.7, **99.70, 99.78** | 100 | 168 | 69 |
| `cache_restart` | 82.0, **99.32, 99.46** | 99.97 | 170 | 79 |
| `all_failures` | 97.8, 99.78, 99.84 | 99.97 | 225 | 72 |
| `zone_degraded` | 82.1, 99.91, 99.95 | 100 | 222 | 87 |
| `zone_loss` | 80.6, 99.98, 99.98 | 100 | 164 | 72 |
| `zone_return` | 64.0, **97.76, 96.51** | **99.56** | 202 | 82 |

The bold figures **miss** the target of 99.9%, and the first run misses it in every phase. In `zone_return`, 0.16% to 0.46% of reads failed. In the first run up to 13.8% did, probably by [load shedding](../docs/known-issues.md#overload). The sale uses 22 cores, and its `cross_zone_byte_share` was 0.16. [The journal](main-job-profile.md) has the CPU profile.

| Measure | Result | Target |
|---|---|---|
| `bench postgres --own-writes --rows 100000`: a read of one's own SQL write, three runs | 3.7 to 4.3 ms, which is 4.6 to 4.9 times the write | 6 times |
| The next read, of an unwritten key | 0.2 to 0.3 ms | |
| `all_failures` at scale 0.125 with three nodes, clients and standbys, one run; then with repairs [charged to the primary](main-job-profile.md#repairs-charged-to-the-primary) | 99.4%; **93.3%**, with 0.9% refused | 99% |
| `catalog_sale.json --scale 0.1 --cache-count 16 --client-count 8`, one run on 20 contended cores: `sale`, `all_failures` | **91.8%, 97.3%** within 10 ms | 99.9%, 99% |

### Zones

In `sale`, with the command above for scale 0.5. Scale 0.06 has 6 cache nodes and 6 clients on ten shared cores, one run each; fixed traffic adds about 0.02 there.

| | `cross_zone_byte_share`, target 0.15 | Database reads per 1,000 keys, with and without zones |
|---|---|---|
| Scale 0.5, three runs | 0.143, 0.150, **0.173** | 69, 70, 76 and 69, 70, 81 |
| Scale 0.06: Zipf 0.8, 0.99, 1.2 | **0.26, 0.17,** 0.12 | 74, 66, 63 and 70, 64, 64 |
| The same on the built-in store, Zipf 0.99 | **0.22** | 5 with zones |

| One zone, at scale 0.06: reads within 10 ms, % | PostgreSQL | Built-in store | Target |
|---|---|---|---|
| 30 ms slow | 99.995 | 99.98 | 99.5 |
| Loses 5% of its packets | 99.999 | 99.89 | 99.5 |
| Is lost silently, with the store's leader | **99.81** | 99.99; no commit took over 0.5 s | 99.9 |
| Returns empty | **98.2** | **96.2** | 99.9 |
| Is cut off | Errors only there | Errors only there | The same |

[The journal](deltas.md) has the floor of the bytes.

### The marketplace on separate machines

One run each on 115 VMs like those [above](#on-separate-machines), but with about 20% steal time, and a primary of 8 cores. Both runs have 400,000 reads/s. In the first, `zone_loss` also dropped all of the zone's packets. Reads are the percent within 10 ms / within 50 ms / failed.

| Phase | `--scale 0.5 --read-scale 2` (7c2ae6bd) | Writes within 100 ms, % | Visibility p99, ms | Scale 1 (594d01f8) |
|---|---|---|---|---|
| `steady` | 79.4 / 96.16 / 0.9 | 97.8 | 199 | 74.4 / 90.10 / 3.8 |
| `sale` | 81.2 / 95.61 / 0.5 | 97.4 | 256 | 64.9 / 81.01 / 6.9 |
| `hot_keys` | 87.9 / 97.53 / 0.1 | 96.8 | 242 | 52.2 / 62.04 / 32.1 |
| `backlog` | 78.9 / 94.44 / 0.7 | 95.8 | 356 | 71.3 / 90.24 / 0.9 |
| `replica_lag` | 82.2 / 95.91 / 0.1 | 90.1 | 168 | 64.7 / 81.94 / 2.3 |
| `cache_restart` | 79.1 / 94.27 / 0.1 | 87.8 | 210 | 63.8 / 80.63 / 4.0 |
| `all_failures` | 78.0 / 93.07 / 0.8 | 94.3 | 230 | 65.2 / 82.06 / 3.9 |
| `zone_degraded` | 78.8 / 94.11 / 0.7 | 96.9 | 222 | 62.9 / 79.31 / 6.3 |
| `zone_loss` | 79.8 / 95.91 / 1.3 | 97.1 | 184 | 61.2 / 80.60 / 5.7 |
| `zone_return` | 74.1 / 89.46 / 5.2 | 91.8 | 778 | 63.5 / 79.45 / 8.7 |
| `recovery` | 82.8 / 95.43 / 1.7 | 96.5 | 182 | 78.1 / 93.93 / 1.6 |

The targets of 99% and 99.9% are **missed**, as is that for writes. At the rate of the remote reads, `--system echo` had 52.3% and 84.4% there, with 27% steal time. Most failed reads were shed by stalled clients. At scale 1 the primary is saturated and most writes are late; with `--system none` on a quieter one, 99.9% were on time outside a checkpoint and `zone_return`. The journal shows [where the time goes](where-the-time-goes.md), and has [earlier runs](many-machines.md#postgresql-before-schema-5) of other workloads.

### Costs on PostgreSQL

`scripts/bench-postgres` alternates between fencecache and a reference. Median (range) of three runs of commit b424abe8, or with * of 77c42954, on PostgreSQL 15 without standbys and 4 to 16 vCPUs of an AMD EPYC VM. Rows have 1 KB, and a commit sets one integer. Bold figures miss their targets.

| Measure | Reference | fencecache | Ratio | Target |
|---|---|---|---|---|
| One-row SQL updates a second, 32 connections, uniform* | An uncached table | 27,200 | 0.81 (0.78-0.83) | 0.65 |
| The same, Zipf* | | 12,600 | 0.86 (0.79-0.98) | 0.8 |
| `INSERT` of 100,000 short rows, each in three views | | 6.3 s | **5.7** (5.3-6.4) | 2.5 |
| `UPDATE` of those rows, which changes two views | | 5.1 s | **3.9** (3.8-4.0) | 2 |
| Rows a second with 99.9% of writes within 100 ms, in `marketplace_write_ramp.json` from 27,400 on 32 vCPUs | `--system none`: at least 70,300 | 37,500 | **0.53** (0.53-0.62) or less | 0.85 |
| The primary's cores at that rate, with the checker's queries | 4.3 | 10.8 | 2.3 (2.1-2.6) | |
| One commit through a gateway | A prepared `UPDATE` | 3.3 ms | **9.9** (8.9-10.5) | 6 |
| The same, with the draw of its permit | | 4.0 ms | 11.8 (10.8-12.3) | |
| One connection's pipelined commits a second, which [share](../docs/postgres.md#values-and-commits) transactions | A pipeline of one-row transactions | 2,940 | 1.14 (1.10-1.17) | 0.6 |
| The same, with a default of `now()` | | 2,590 | 1.00 (0.98-1.24) | |
| The same, if they share nothing | | 750 | **0.29** (0.27-0.33) | 0.6 |
| One miss through a gateway* | A prepared `SELECT` | 0.85 ms | **5.7** (4.8-6.1) | 4 |
| One miss of a table with 1,500 partitions | A miss of a plain table | 3.8 ms | **5.0** (4.2-5.8) | 1.5 |
| `DB.SYNC` after a write, with 1,000 cached tables | With three tables | 7.2 ms | **2.2** (2.2-2.3) | 1.5 |
| One commit with 1,000 cached tables, one run of 6091bd8f | With two tables | 4.4 ms | 0.92 | 1.5 |
| The server's CPU while the cluster is idle | | 0.020 cores (0.019-**0.023**) | | 0.02 |
| The same, with 1,000 cached tables, two runs | | **0.021 and 0.024 cores** | | 0.02 |

The journal has the causes for [writes](postgres-write-cost.md), [rounds](postgres-round-cost.md) and [commits](postgres-planned-commits.md), and a [30-minute run](postgres-write-cost.md#thirty-minutes) in which disk and memory level off.

### Listings

`scripts/bench-postgres listings` serves a [listing](../docs/listings.md) over three tables and a million products, whose largest category has 200,000. Median (range) of three runs of 3 s, with the server, the cluster and the writers on 10 vCPUs of a noisy host.

| Measure | fencecache | Reference | Target |
|---|---|---|---|
| Reads per CPU second, with a Python client | 6,500 (5,200-7,500) | Prepared SQL with the count: 1.4 | 50 times |
| A miss of that category's first page, through a gateway; six runs | 3.5 ms (2.3-**6.3**) | Prepared SQL: 0.5 ms, and 447 ms with the count | 5 ms |
| The longest delay of an edit, beside 2,000 price edits a second; of a publication | 207 ms (203-212); 201 ms (200-249) | A view of the edited row: 200 ms | p99 of 500 ms |
| The highest rate of price edits, 8 connections; nine runs | 95% (**70**-105) of 10,700 a second | A table with only a view of its rows | 85% |
| p99 of `DB.SYNC` at 2,500 edits a second, and at the highest rate | 50 ms (40-63), 205 ms (186-232) | Idle: 8 ms | |
| Catching up with an edit of 100,000 products, with 99.9% of reads served | 3.8 s (3.6-4.8) | The `UPDATE`: 4.8 s | |
| The first build | 22 s (18-26) | `CREATE TABLE AS`: 2.4 s | |
| `listing_sale.json` on 20 vCPUs, two runs with 3% and 18% steal time: listing pages within 10 ms in `sale`; in `all_failures` | **99.6%, 95.5%; 99.8%, 97.6%** | Product pages: 99.9%, 99.0%; 99.96%, 99.6% | As for those |

The [journal](listing-maintenance.md#where-a-steps-time-goes) shows where the time goes.

### Views against SQL

`./fencecache bench views --products 250000 --runs 1`, with `--parts reads --seconds 2` (8f8b8fc) or `--parts edits --seconds 3` (ed8c37b). Median (range) of three runs on a 32-vCPU VM with a noisy host.

| Measure | Case | Result | Target |
|---|---|---|---|
| Reads per CPU second of all processes, against the prepared join on warm PostgreSQL | Pages, Zipf | 14.6x (13.7-20.7) | 3x |
| | Pages, uniform | 4.9x (3.8-5.1) | 3x |
| | Listings, Zipf | 23.4x (21.9-24.2) | 20x |
| | Listings, uniform | 27.1x (26.5-28.9) | 20x |
| Two-row edits a second, against no trigger | Title and price, 8 connections | 83% (76-86) | 75% |
| | The same, 32 connections | **58% (40-81)** | 75% |
| | Rank and price, 8 connections | 78% (73-82) | 75% |
| | The same, 32 connections | 89% (84-94) | 75% |

The listings probably fit the near cache. The [trigger's CPU time](postgres-trigger.md) limits the edits.

## Cost per call

8ff3121 and 31cc311 alternately on a 32-vCPU AMD EPYC VM, four benchmarks at a time on 8 vCPUs each. Median (range) of three invocations.

```sh
./fencecache bench operations --tls --value-bytes 1024,102400,1048576 --run-ms 600 --table-size 32MiB
./fencecache bench peers --rows 200000 --runs 7 --run-ms 800 --warmup-ms 4000 --comparisons NAME --output out/peers
./fencecache bench sockets
```

| CPU µs, all processes | 1 KiB | At 31cc311 | 100 KiB | At 31cc311 |
|---|---|---|---|---|
| Near hit, client only | 0.43 (0.42-0.46) | 0.45 (0.44-0.64) | 3.0 (3.0-3.2) | 2.9 (2.9-3.0) |
| Remote hit, asynchronous | **7.9** (6.8-9.1) | 6.5 (6.4-6.7) | 125 (114-154) | 118 (117-129) |
| Remote hit, blocking | **212** (178-247) | 174 (161-188) | 309 (306-325) | 268 (227-380) |
| Miss, asynchronous | 38 (32-39) | 34 (29-43) | 917 (886-948) | 611 (611-1,530) |
| Commit, asynchronous | 237 (150-265) | 131 (114-280) | 3,030 (2,940-3,230) | 3,290 (3,090-3,940) |
| RESP, blocking | 495 (462-559) | 701 (526-990) | 656 (598-720) | 781 (559-913) |
| HTTP, blocking | 1,010 (876-1,012) | 1,394 (955-2,260) | 876 (827-1,037) | 1,027 (837-1,295) |

These short runs probably include compilation. Bare sockets cost 75 µs per blocking 1 KiB read and 0.75 µs pipelined, so remote hits cost 3 and 10 times their floor.

| `NAME`, plaintext TCP | 8ff3121 | 31cc311 | Best peer | Advantage |
|---|---|---|---|---|
| `client_near_cache`, µs/read | **3.2** (2.9-3.3) | 1.9 (1.8-1.9), shared memory | 3.8 (3.8-3.9) | 1.2x |
| `client_remote`, µs/read | **4.7** (4.6-4.9) | 3.1 (2.9-3.4) | 4.9 (4.7-4.9) | 1.0x |
| `node_depth_16`, hits/CPU ms | 620 (583-627) | 778 (594-780) | 548 (542-556) | 1.1x |
| `gateway_resp`, hits/CPU ms | **644** (575-760) | 691 (679-728) | 584 (526-631) | 1.1x |

Bold medians are worse than 31cc311's range. The best peer is Valkey, with tuned Lettuce in the client rows. All four **miss** the 2x goal, and over Unix sockets Valkey wins `client_remote` (4.5) and `node_depth_16` (665). The [journal](dense-reads.md) has the profile.

## A gateway against Valkey and nginx

`scripts/bench-gateways --pin-threads [--tls]`: each server on three CPUs of a quiet 32-vCPU AMD EPYC VM, with 64 connections and near hits of 1 KiB. Thousands of keys a second as the median (range) of three alternating runs of 2 s, and CPU µs per key. The floor is a constant reply in C.

| Request | Gateway | Valkey with three threads, or nginx's cache | Floor | Gateway, TLS | Valkey, TLS |
|---|---|---|---|---|---|
| `GET` | 136 (117-136), 19.6 | 118 (117-123), 24.9 | 150, 13.4 | **85** (82-96), 27.9 | 100 (96-102), 29.7 |
| Pipeline of 16 | 1,343 (1,259-1,390), 2.0 | 972 (950-996), 3.1 | 1,993, 1.0 | 916 (744-945), 2.6 | 731 (683-736), 4.1 |
| `MGET` of 16 | **1,222** (1,121-1,259), 2.2 | 1,487 (1,383-1,563), 2.0 | 1,982, 1.0 | **762** (718-820), 2.7 | 817 (784-827), 3.7 |
| HTTP `GET` | 138 (135-149), 22.1 | 119 (59-126), 26.2 | | 97 (91-107), 32.5 | |
| `batch-get` of 16 | 869 (808-901), 3.6 | | | 625 (597-643), 4.9 | |

Bold rates miss Valkey's. Without pinning, [this kernel](gateway-loops.md#the-floor-and-the-scheduler) leaves CPUs idle, and the RESP rows have 0.77, 1.05 and 0.70 of Valkey's rate.

## Blocking callers

`worker_sale.json` on one host at its full rates (`--scale 0.083 --cache-count 3 --client-count 2`), with shorter phases, 166,000 rows and two replicas, without TLS. Three runs on ten CPUs each of the same VM. In `deploy`, half of the workers are killed for 1 s.

| | Gateway, RESP | Java client | Valkey, RESP |
|---|---|---|---|
| On time in `sale`, % | 99.998-100 | 99.999-100 | 99.32-99.35 |
| On time in `deploy`, % | **98.7-99.2** | 99.6-99.7 | 93.9-96.7 |
| Writes on time in `sale`, % | 99.98-100 | 100 | 100 |
| Wrong answers | 0 | 0 | 4,693-5,065 |
| CPU of all processes in `sale`, µs per key | 158-168 | 78-81 | 165-174 |

`./fencecache bench peers --comparisons blocking_callers_1,blocking_callers_200` measures Java's `get` without a near cache or TLS, in µs of client and server per read. One caller takes 98 (96-101) and Jedis 97 (93-101); 200 callers take 21 (20-22) and Jedis 35 (32-35).

## A small sale against earlier commits

`./fencecache run workloads/flash_sale.json --scale 0.05 --cache-count 8 --client-count 5 --phases sale --set tls=true --output out/sale`, with each commit's own runner and workload file, two runs at a time on 16 vCPUs each. Median (range) of three alternating rounds, in which 8ff3121 ran twice. The last round had a busy host. No run had a violation or lost write.

| | 73f28e9 | 31cc311 | 8ff3121 |
|---|---|---|---|
| On time, % | 100 (85.6-100) | 99.999 (96.2-100) | 100 (99.91-100) |
| p99, ms | 2.6 (2.4-36) | 1.2 (1.1-19) | 1.3 (1.2-5.6) |
| CPU of all processes, µs per key | 303 (269-316) | 249 (229-252) | 241 (238-280) |
| Database reads per 1,000 keys | 38.8 (38.3-38.8) | 4.8 (4.7-4.8) | 4.0 (4.0-4.2) |
| Visibility p99, ms | 0 (0-1) | 131 (131-146) | 129 (123-139) |

## Other benchmarks

`./fencecache bench --help` lists them. The journal has [overload and gray failures](routing.md), where a cold start and three restart phases are worse than at 31cc311, and the CPU cost of [sparse reads](sparse-reads.md).

These were [last measured on 31cc311 or before](benchmarks-31cc311.md): power loss on real machines, cores per node, start-up, the built-in store and the relays.
