# The baseline

The tag `baseline` is commit `73f28e9`: one copy per key, no near cache, no hedging, and no response to a backlog but bypassing. Later versions are measured against it.

`./fencecache run workloads/flash_sale.json --scale 0.1`, one run, seed 1, with 80 cache nodes, six replicas and 16 clients on a 32-vCPU AMD EPYC VM with 125 GiB. Other jobs ran beside it at a lower priority.

No violation in 9,521,832 answers, none of 520,771 acknowledged writes lost, and no read over capacity.

| Phase | On time % | Refused % | p99 ms | Writes on time % | Stalest ms | Invalidation lag s | Replica lag s | Bypassed | Rejected fills | Database reads / 1,000 | CPU µs / key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| steady | 99.980 | 0 | 4.0 | 100 | 3 | 0.04 | 0.02 | 0 | 3 | 14.5 | 412 |
| sale | 99.986 | 0 | 4.4 | 100 | 4 | 0.05 | 0.02 | 0 | 31 | 38.6 | 428 |
| hot_keys | 95.826 | 0 | 45.1 | 100 | 7 | 0.05 | 0.06 | 0 | 175 | 43.9 | 379 |
| backlog | 99.949 | 0 | 5.5 | 100 | 5 | 19.7 | 0.02 | 198,352 | 65 | 202.3 | 416 |
| replica_lag | 99.989 | 0 | 4.4 | 100 | 4 | 0.05 | 8.03 | 0 | 14 | 55.2 | 375 |
| cache_restart | 96.819 | 0 | 32.5 | 98.710 | 316 | 0.05 | 0.03 | 13,639 | 120 | 91.4 | 434 |
| primary_crash | 99.706 | 0 | 5.6 | 96.551 | 7 | 0.05 | 0.02 | 0 | 22 | 66.8 | 436 |
| all_failures | 83.861 | 14.009 | 33.3 | 99.799 | 3,854 | 19.8 | 8.02 | 227,087 | 65 | 76.4 | 411 |
| recovery | 99.919 | 0 | 4.9 | 100 | 2 | 0.04 | 0.02 | 0 | 19 | 88.4 | 386 |

The score of 83.861% does not count, because over 0.1% of writes were late in `cache_restart` and `all_failures`. All 160,316 refusals were explicit overload errors.

## The stale-fill race

`workloads/hot_key_race.json` on the same commit (16 cores) slows every replica by 50 ms and then the primary by 20 ms, under 100 edits/s per key. Fences rejected 77 fills in that phase, and 504,410 answers had no violation. 67.85% of its reads were on time, p99.9 was 78 ms, and none failed.

## Getting there

The first run broke no promise and missed every deadline. Per-thread scheduler statistics showed why: the C2 compilers of the 80 cache JVMs used 6.6 cores after 15 s and still 2 cores after 220 s, and their event loops waited for a processor 12 times as long as they ran.

| Attempt | Cores | steady % | sale % |
|---|---|---|---|
| Default compilation | 16, of which other jobs took up to 10 | 3.2 | 27.9 |
| C1 only on cache nodes; other roles' compilers at nice 19 | 16 | 78.2 | 82.1 |
| The same, with the cache nodes' AOT cache and no competing job | 32 | 99.980 | 99.986 |

Each row changes several things, so the table does not give any one change's gain. The wrong guess was that 40,000 reads/s would fit easily in half of this machine. They take 16.5 cores, because a node that gets 500 requests a second handles each with cold CPU caches; see `wake-up-cost.md`.

Since the baseline, streams are seeded in name order. The same seed therefore gives other requests with the same distribution.
