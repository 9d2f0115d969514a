# Random fault schedules on real processes

`./fencecache workload random-faults` on 14 nodes and three clients. The 32-vCPU machine also ran benchmarks at a higher priority, with load averages of 100 to 330.

| Run | Commit | Answers | Acknowledged writes | Violations | Lost writes | Recovered |
|---|---|---|---|---|---|---|
| Seeds 1 to 6, 80 s each | `63b045a` | | | 0 | 0 | all but seed 3 |
| Seeds 7 to 14, 80 s each, scale 0.5 | `cf76723` | | | 0 | 0 | all but seed 9 |
| Seed 1000, 30 minutes | `63b045a` | 8,051,952 | 1,342,349 | 0 | 0 | yes |
| Seed 2000, 30 minutes | `a4b2be0` | 2,657,656 | 384,036 | 0 | 0 | **no** |

Each long run scheduled 450 faults. Those on the primary found none 3 and 23 times. The stalest answers were 4.49 s and 4.47 s old.

## The runs that did not recover

In seeds 3 and 9, the generators ran about a second late and the cluster got under one core, against the three to four that it uses otherwise. A replay of seed 3 recovered.

Seed 2000 failed. It had 0.2 to 2.4 cores for its last seven minutes, and the primary group logged pauses of up to 11 s during the run. The group kept losing its leader, restarted clients never got their first probe, and one replica did not accept a fault within 60 s. After all three members were killed, they took about 100 s to serve again, just as the run ended; the written rows were then read back intact. Lack of CPU is the likely cause.

On otherwise idle 4-core machines at `8577b74`, the last twelve rounds (eight minutes) of seed 2000 passed and recovered, with 1.9 million answers. So did seeds 3, 9, 10, 11, 15, 16 and 17 at their default length. Seed 4 did not start there, because an ephemeral port had taken a node's; ports are now reserved lower. The whole of seed 2000 was replayed later, as described below.

## Memory and disk

Peak MiB per five minutes, summed over each role, in seed 1000:

| Role | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| cache | 677 | 688 | 642 | 675 | 681 | 667 |
| client | 1,019 | 1,350 | 1,297 | 1,300 | 1,380 | 1,406 |
| relay | 1,001 | 1,200 | 857 | 1,149 | 1,043 | 1,012 |
| replica | 1,477 | 1,455 | 1,523 | 1,581 | 1,816 | 1,700 |
| primary group | 3,331 | 5,572 | 5,666 | 5,128 | 5,059 | 5,154 |
| primary group, disk | 675 | 1,377 | 1,602 | 1,360 | 1,527 | 1,718 |

Memory is level after ten minutes, as it was in seed 2000, although frequent kills would hide a slow leak. Disk peaks stay between 1.4 and 1.7 GiB for a 32 MiB table. The last peak is the highest, and seed 2000 rose to 1,557 MiB on fewer writes, so these runs are weak evidence that disk use is bounded.

## Seed 2000 with a bounded log

The snapshot threshold now [follows the write rate](store-performance.md). At `2383799`, all 30 minutes of seed 2000 ran on eight cores, which store benchmarks shared for about five minutes. It passed and recovered: no violation in 7,747,340 answers, and none of 1,312,580 acknowledged writes lost.

| Primary group, MiB | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Memory, peak | 2,846 | 2,959 | 2,998 | 3,224 | 3,353 | 2,624 |
| Disk, peak | 255 | 253 | 239 | 282 | 263 | 287 |
| Disk, mean | 179 | 190 | 185 | 195 | 188 | 224 |

The last disk peak is again the highest, but now it follows the data: `store_bytes` rose from 38 to 47 MiB in those minutes, and was back at 39 MiB at the end, with 168 MiB on the disks. Members were killed five times in under three minutes then. The likely cause is that a restarted member does not know the age of its outbox records, and keeps them for another 75 s. The members wrote 91 snapshots in the run.
