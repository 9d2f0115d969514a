# The flash sale with 100 clients, run by run

[Benchmarks](earlier-benchmarks.md#on-separate-machines) has the method and the summary of 8ff3121.

| Phase | On time, % | 31cc311 | Valkey with tracking | Writes within 100 ms | 31cc311 |
|---|---|---|---|---|---|
| `steady` | 96.5, 97.7, 98.5 | 91.1, 95.1, 96.7 | 90.7, 82.1 | 99.8, 100.0, 100.0 | 99.9, 99.9, 100.0 |
| `sale` | 95.9, 96.5, 97.5 | 82.1, 81.7, 87.6 | 50.9, 52.0 | 99.9, 100.0, 99.7 | 100.0, 99.8, 99.9 |
| `hot_keys` | 98.5, 98.7, 98.9 | 92.5, 91.5, 91.8 | 53.0, 61.8 | 100.0, 100.0, 99.2 | 99.8, 100.0, 98.9 |
| `backlog` | 97.7, 98.0, 97.8 | 83.0, 80.7, 86.4 | 60.3, 50.2 | 100.0, 100.0, 100.0 | 100.0, 99.0, 98.8 |
| `replica_lag` | 96.5, 97.7, 98.0 | 86.4, 75.9, 83.8 | 56.4, 48.8 | 99.9, 100.0, 99.9 | 100.0, 99.5, 99.8 |
| `cache_restart` | 94.5, 93.0, 96.2 | 84.1, 79.7, 78.0 | 39.3, 37.7 | 99.6, 99.5, 98.3 | 99.1, 97.9, 96.5 |
| `primary_crash` | 95.6, 96.2, 97.2 | 87.0, 89.8, 86.5 | 48.6, 49.9 | 97.1, 94.1, 95.6 | 91.0, 96.7, 95.0 |
| `all_failures` | 97.8, 98.4, 98.5 | 91.1, 95.2, 92.3 | 52.2, 50.9 | 100.0, 40.2, 99.9 | 99.1, 100.0, 100.0 |
| `recovery` | 96.0, 97.9, 97.2 | 82.6, 91.3, 89.5 | 51.2, 52.9 | 73.3, 3.2, 99.9 | 98.3, 100.0, 100.0 |

Valkey's third run did not start, because a cache machine had been lost and its client needs every server at the start. Without tracking, Valkey had 41.5% on time in `sale` and 115 µs per key, in one run. The peers and the echo ran under the runner of b5cdb7b.

## A slow leader

`primary_crash` moved the leadership to one machine that lost over half of its CPU time to other guests: for 4 s of the first run, and for the last 30 s of the second. The other members had almost no steal time then. Commits took up to 1.4 s, and 132,000 were refused. The group elects another leader only when this one is silent. Transferring the leadership from a member whose commits stay slow has not been tried.

## Profiles

Milliseconds of CPU per second, sampled for 10 s in two clients and two cache nodes of each run.

| | Total | Sleeping and waking the event loop | `send`, `recv` | TLS | Feed | Rest of the event loop |
|---|---|---|---|---|---|---|
| Flash sale, client | 203, 276 | 39, 37 | 24, 27 | 14, 22 | 12, 16 | 51, 70 |
| Node | 241, 255 | 43, 54 | 61, 68 | 31, 24 | 28, 35 | 62, 54 |
| Low skew, client | 260, 206 | 50, 46 | 30, 26 | 26, 17 | 11, 8 | 67, 51 |
| Node | 263, 324 | 59, 52 | 63, 76 | 29, 44 | 26, 44 | 61, 86 |
| Small memory, client | 216, 169 | 42, 36 | 34, 19 | 16, 13 | 5, 4 | 65, 45 |
| Node | 174, 212 | 38, 49 | 48, 49 | 18, 26 | 15, 22 | 35, 54 |
| `sale_ramp.json`, client | 263, 208 | 44, 40 | 41, 33 | 18, 12 | 14, 8 | 67, 48 |
| Node | 342, 429 | 44, 41 | 88, 46 | 34, 33 | 38, 19 | 104, 103 |

The remainder is the generator, the compiler and the collector. Fewer packets did not lower the clients' CPU: they still wake about once per key.

## Faults from outside

`machine_faults.json` at the sale's rates had no violation in 50.7 million answers through partitions of each member, of 20 cache nodes and of the relays, and a power loss of the whole group. The run proves nothing about durability. The configuration had been copied to the machines without a sync, so the power loss took it, the members did not restart, and no row was read back. Sync the copied directory before such a run.

## Earlier commits

### The flash sale with 100 clients

`flash_sale.json` at 400,000 reads/s and 25,000 writes/s on 117 machines, with 1 million rows and a 40 s warm-up. Percentages, as the median (range) of three alternating pairs of 103 million answers a run; the current runs are of 8f8b8fc, d6fd30d and 2167b61.

| Phase | On time, 31cc311 | On time | On machines with under 5% steal | Listings | Within 50 ms | Writes within 100 ms, 31cc311 / now |
|---|---|---|---|---|---|---|
| `steady` | 95.1 (93.3-96.5) | 96.1 (95.7-98.6) | 99.7 | 84.4 | 99.82 | 99.6 / 99.9 (99.4-100.0) |
| `sale` | 81.7 (79.2-87.2) | 96.0 (93.8-97.4) | 99.0 | 81.2 | 99.77 | 99.5 / 99.8 (99.2-100.0) |
| `hot_keys` | 89.3 (88.8-91.3) | 97.2 (97.1-97.6) | 99.6 | 85.0 | 99.90 | 92.8 / 99.9 (99.2-99.9) |
| `backlog` | 87.4 (86.3-87.9) | 96.4 (95.5-96.8) | 99.4 | 85.0 | 99.76 | 97.5 / 99.7 (99.0-99.9) |
| `replica_lag` | 85.0 (83.7-86.1) | 97.1 (94.7-97.7) | 99.5 | 86.9 | 99.96 | 99.6 / 100.0 (99.4-100.0) |
| `cache_restart` | 81.3 (79.8-82.4) | 94.4 (93.2-94.6) | 97.8 | 76.5 | 99.57 | 97.1 / 99.4 (98.1-99.4) |
| `primary_crash` | 87.0 (83.8-87.7) | 95.7 (94.5-97.0) | 99.0 | 81.6 | 99.80 | 95.1 / 89.9 (56.9-94.5) |
| `all_failures` | 91.2 (86.6-91.5) | 97.8 (97.7-98.2) | 99.2 | 83.0 | 99.94 | 99.7 / 99.4 (92.7-99.8) |
| `recovery` | 83.1 (75.0-84.6) | 96.6 (94.9-96.7) | 99.0 | 81.0 | 99.92 | 99.8 / 99.9 (99.3-100.0) |

Reads **miss** the target of 99.9% in every phase. Writes **miss** their 99.9% too, so the score does not count. Writes in `primary_crash` were later than at 31cc311 in all three pairs, and the cause is not isolated; in the worst run, both surviving members lost 40% to 50% of their CPU time to other guests.

| In `sale`, per key | 31cc311 | Now |
|---|---|---|
| Answered by the near cache | 33% | 61% |
| Packets and bytes at the clients | 1.83 and 1,397 | 1.25 and 2,141 |
| CPU of clients with their generators, and of cache nodes, µs | 67 and 37 | 66 and 39 |
| Database reads per 1,000 keys | 6 | 4 |

The [feed](../docs/architecture.md#the-near-cache-and-its-feed) saves packets but no CPU, because wake-ups and compilation do not shrink with the remote reads.

### Overload

`overload.json --scale 0.1` with 16 clients on 96 machines; each figure is one run.

| Phase | | 31cc311 | 8f8b8fc, d6fd30d, 7e8aa1c |
|---|---|---|---|
| `total_cold_start` | On time, % | 85.0, 88.5 | 86.7, 85.8, 88.1 |
| | Refused, % | 7.1, 7.0 | **8.9, 8.7, 8.8** |
| | Refusal p99, ms | 44, 46 | **88**, 26, **57** |
| `primary_group_down` | On time, % | 66.5, 63.7 | **63.8, 58.3, 63.3** |
| | Refusal p99, ms | 53, 54 | 55, 55, 46 |

The target for refusals is 50 ms. Only the last run has the current refusal delay of 40 ms. The check of the first reported violations that were an [error of the checker](workload-checker.md); the second repeats its seed with that fixed.
