# Runs on separate machines

All runs used rented VMs joined by a software tunnel, with TLS on. A bare 1.3 KB TCP echo at 5,000 requests/s (`sockperf under-load`) between four pairs took 1.8 to 5.0 ms at p50 and 12 to 23 ms at p99.9, so the deadline that these machines can judge is 50 ms. A link carries about 120 MB/s.

| Run | Machines | Result | What it showed |
|---|---|---|---|
| `flash_sale`, scale 0.05, three phases | 10 | Passed | The parts of the runner work apart. |
| Real faults, scale 0.05 | 10 | No violation, but the group did not return from its second power loss | `cluster.json` was renamed without a sync and came back empty, so `start` failed. Files and directories are now synced. |
| `flash_sale`, scale 1 | 108 | No violation, but all three members exited after about 150 s | An 8 GiB disk cannot hold two snapshots of a 3.3 GiB table and the log. A snapshot that does not fit is now abandoned and counted. |
| The same on larger disks | 108 | No violation in 81.2 million answers; 99.93% or more within 50 ms until `primary_crash`, then a 40 s outage | The runner killed two members: a second machine looked up the leader after the failover. It now resolves the leader beforehand. Restarting a member with this table takes 40 s. |
| Real faults, full rates | 108 | 43,471 P1 violations and one lost write reported | See below. |
| The same with the runner fixed | 108 | No violation in 66.9 million answers, no lost write | Weak evidence for durability, because nearly all writes were timing out when the power failed. |
| Real faults, scale 0.05, the same plan as above | 10 | Passed, and recovered from both power losses | Writes were being acknowledged at each power loss, and none was lost. |
| `flash_sale`, scale 1, after the store changes below | 108 | Passed with no failed read and at least 99.71% within 50 ms; 174,000 writes refused | Two replicas fell behind during the bulk load and restarted their snapshot copies 6 and 9 times, so loading took 242 s instead of 131 to 150 s. A copy now applies new entries as they arrive. |

## Writes collapsed while the store kept committing

On these links the group committed about 22,000 of the 25,000 offered writes a second. Its proposal queue was bounded by size, and the bound was over 2 s of work, so every write exceeded the 2 s timeout although 88% of them committed. Loopback runs never showed it. Each follower was also sending 90 MB/s to three replicas, and the leader's pings queued behind log entries and caused elections.

The queue is now bounded by waiting time, replicas feed each other, and heartbeats are echoed on an idle connection. Acknowledged writes rose from 1.84 to 5.04 million of the 5.2 million offered. The three changes and the removal of the double kill were measured together, so their separate gains are unknown.

## Violations that were put down to the audit

All 43,471 came from the read-back after the run, and none from the 65.7 million answers during it. The 80 that were printed had versions within the last 10,000 positions. The runner ended its audit of the outbox before the read-back, while timed-out writes were still in the queue above. Their values were then in the database but not in the audit, and the "lost" row read as absent, as after a late delete. The raw logs were gone by then, so that row's delete is inferred, not seen.

The audit now ends at a probe taken after the read-back. The rerun had the same workload and fault plan, warned that writes were indeed still committing, and passed.

That explanation is less certain than it seemed. A member that restarted with a long log [applied entries twice](bugs), which reverts rows and shifts versions, and this run restarted members with far more log than that needs. The defect would also have shown in answers during the run, and in older versions, so the audit remains the likelier cause of the 43,471. The one lost write cannot be assigned to either without the logs.

## A replica with an outdated member list

Not from these runs, but from `OperationsIT`, which failed twice with "no suitable origin is reachable" on a saturated machine. The first guess was starvation, and the second a stalled TLS handshake. A loop that opened clients after moving a group member failed one in 26, and asking each node for its view showed the replica still at version 0. Origins watched the primary that their database named, and a real replica names none; the simulated one did, so the unit test passed. Origins now watch the whole primary group.

## What grew with the cluster

A run of 256 cache nodes and 48 clients on one machine showed two loads on the primary that grew with the node count. It received 520 to 800 probe requests a second.

- Cache nodes probe twice a second to monitor themselves, and relays forwarded those every 2 ms. They now go every 60 ms.
- After 100 ms of silence every process probed the primary and the replicas directly, so a slow primary got slower. A relay that answers a ping now gets 1 to 1.5 s. With 500 simulated probers and a primary paused for 0.9 s, fewer than 30 requests reach it.

On real machines the primary then received 140 probe requests a second with 80 nodes and 16 clients, and 1,200 with 256 and 990. They became 42 and 54 database probes. Each load machine's audit sends five a second, which accounts for 80 and 990 of the requests.

At 256 nodes a node has 16 ± 4 slots, and hot keys add to the imbalance. A bounded-load assignment would fix only the first, and move more slots at each change. Instead a client diverts reads from a node whose replies are often in the cluster's slowest tenth. Its first version recovered ten times too slowly, because a node with a tenth of its reads gives a tenth of the samples. With it, 80 nodes' tunnels used 36% to 46% of a core each. Its [gain by itself](batch-delay.md) is small under uniform keys.

A hundred load machines would each have pulled the whole outbox through the leader, so their audits read from the followers.

## The tunnel is single-threaded

`growth.json` at scale 0.25, on 80 cache nodes and 25 8-core load machines, had no violation in 142 million answers, but only 86% within 50 ms in `sale`. No machine was out of CPU. The tunnel process of each load machine used 72% to 93% of its one thread at 26,000 requests a second. The large run therefore used 200 machines of 4 cores. Its scale was set to 0.33 because the preload sends each of six replicas a sixth of its rate in single requests.

In that run the clients read too few keys to follow the stream, so only 17% of keys were local. Clients suspected peers 21,000 times a second and hedged 4% of reads, which adds packets when they are the bottleneck. [Removing either](batch-delay.md) gained little; sharing packets did.

## Replication over uneven links

| `flash_sale`, scale 1, 108 machines | Writes within 100 ms: `sale`, `all_failures` | Refused |
|---|---|---|
| One append at a time, two replica trees (8577b74) | 99.96%, 3.7% | 174,000 |
| Three appends in flight, paced snapshots (5087d2e) | 9.8%, 14.8% | 642,000 |
| Eight larger appends, one replica tree (2383799) | 99.997%, 94.3% | 0 |

Each run had different machines, so the links explain part of the differences. In the second, raw streams from the leader to its followers ran at 160 and 43 MB/s. The slow follower fell behind, so the other fed both trees while every commit depended on it. The sockets were limited by BBR's window, but CUBIC was worse in one comparison (55% to 94% on time against 99%). The bulk load took 3 minutes, at 18 MB/s. After [forwarding](store-forwarding.md), 1.1 GiB took 56 and 66 s, the start of the cluster included. It was not profiled.

## A power loss that the group did not return from

In the first run of `machine_faults.json` at full rates, the members could not restart. The test's own script had copied their configuration with `cp` and no `sync`, and the files came back empty. Once they were restored, the group served after 29 s, and none of 2.06 million acknowledged writes was missing. The second run is in `docs/benchmarks.md`.

## Violations from an understated clock error

The growth run was first checked with `--clock-error-ms 100`, an assumed figure. Eleven of 198 load machines reported 830,000 P1 violations and seven lost writes, starting from "more commits than writes sent".

A UDP time exchange then measured the load machines' offsets at -18 to +174 ms. The eleven were exactly those at +53 ms or less, and the counts rose with the lag, from 1 to 236,454. They had been started half an hour before most others. A machine whose clock is behind sees another's write commit before it was scheduled. The same logs of the 16 oldest machines, checked with 192 ms, had no violation and no lost write.

A ramp at 80 nodes, just before, had reported 338,782 P1 violations on nine of the same machines. Its logs were already deleted, so it could not be checked again. It had at least 99.9% within 50 ms up to 6,000 reads/s per node. Its repetition on new machines passed with 100 ms, and was slower.

The runner now sets each machine's clock from one node's uptime, never ahead of it. A machine's own round trip then bounds its lag behind all others, so the check needs nothing from them. It also starts at a barrier, because two of the 200 load machines had missed a start time that was set more than a minute ahead.

## Successive partitions

`machine_faults.json` ran twice on 19 machines at 25,000 writes/s, with the same plan and no violation or lost write.

| Store | `sale` writes on time | Partitions: failed writes, reads | Commits stop after the power loss |
|---|---|---|---|
| ecf0c9a | 94.0% | 318,000, 4,220 | 29 s |
| f593005 | 98.4% | 184,000, 0 | 20 s |

The first run showed that followers rejected hedged appends, and that the leader took each such rejection for lost entries. Its logs of the partitions went with the power loss. In the second, the remaining follower was 506 and 373 entries behind when the leader was cut off, and commits resumed 2.8 and 1.5 s after the elections began. With 12 s between partitions, a smaller table and two replicas, ecf0c9a had no failed write and at most 1.3 s of delay. The machines differed between runs.

## The read ramp

At 2383799, with 3 cores of load machine per cache node and no batch delay:

| Reads/s per node, % within 50 ms | 4,000 | 6,000 | 8,000 | 16,000 | 34,000 |
|---|---|---|---|---|---|
| 20 nodes | 100 | 99.99 | 99.91 | 99.86 | 99.03 |
| 80 nodes | 99.62 | 99.26 | 98.95 | 89.9 | 50.8 |

The [current runs](benchmarks-31cc311.md#read-rate-by-cluster-size) have half as many load cores, so that all three sizes could have the same proportions. They are worse at 20 nodes, where one of ten load machines had most of the late reads, and much better at 80.

At 256 nodes and 6,000 reads/s each, a connection has 16 reads a second, and even a 20 ms delay saves only a quarter of the packets. The median rose from 5 to 25 ms at that step. The delay may cost more there than it gains. The next design to try is zones: each holds a copy of every slot, and a client reads from its own, which divides the connections by the copy count.

## 256 nodes against 32

`read_ramp.json` at 16a348de, with 1.5 clients and half of a 3-core load machine per 2-core node, one run each. No answer broke a promise. The table has the median load machine, because a few lost over half of their time to steal.

| Reads/s per node | 2,000 | 4,000 | 6,000 | 8,000 | 13,000 | 20,000 | 34,000 |
|---|---|---|---|---|---|---|---|
| 32 nodes: within 50 ms, % | 100.0 | 100.0 | 100.0 | 99.97 | 99.4 | 99.7 | 99.6 |
| Packets per key at the clients | 2.3 | 1.7 | 1.6 | 1.6 | 1.2 | 0.9 | 0.5 |
| 256 nodes: within 50 ms, % | 100.0 | 99.8 | 96.6 | 93.4 | 87.2 | 72.0 | 39.6 |
| Packets per key at the clients | 3.1 | 2.8 | 2.4 | 1.8 | 1.1 | 0.6 | 0.4 |
| Reads forwarded, % | 0 | 0 | 10 | 40 | 62 | 66 | 53 |
| Reads refused by their client, % | 0.3 | 0.5 | 1.9 | 2.2 | 5.8 | 13.0 | 34.8 |

At 99% within 50 ms, a node of the large cluster serves at most 12% of the small one's rate, against a target of 90%. Both clusters' machines level off at 19,000 to 21,000 packets a second, and three quarters of their CPU time is the tunnel and the kernel. A connection of the large cluster has an eighth of the reads. Its replies are acknowledged by packets of their own, and only the second hop can fill a packet. That hop brings the packets per key down to the small cluster's, but it is two more queues and batch delays on saturated machines, and the median rises from 12 to 27 ms. The clients' load shedding, since corrected, also refused reads on machines that only stalled, and 2% to 8% in the small cluster.

The design is therefore the limit: the connections grow with the square of the cluster. It was not changed, because the next run shows that a user can avoid it.

| Option | Why not, or why |
|---|---|
| UDP | It saves the acknowledgement, a third of the packets, and not a factor of eight. |
| More zones, each a full copy | Divides the connections by the zone count, and multiplies the memory by it. |
| **Few large nodes, and one client or gateway per host** | The connections stay dense with no further hop. |

## Growth on few large nodes

`growth.json` at 594d01f8 with its full rates, on 32 cache nodes and 100 load machines of 4 cores with one client each. The table had 10 million of the 30 million rows, because two snapshots of those would not leave the store's disks room for its log. One run, with no violation in 549 million answers and no lost write.

| Phase | Within 10 / 50 ms, % | Within 50 ms at the median and 90% machine | On machines under 5% steal time | Refused, % | Writes within 100 ms, % |
|---|---|---|---|---|---|
| `sale` | 90.3 / 99.44 | 100.00, 99.8 | 99.99 | 0.24 | 99.78 |
| `cache_restart` | 85.8 / 99.28 | 99.95, 98.9 | 99.97 | 0.21 | 99.62 |
| `all_failures` | 84.6 / 99.55 | 99.92, 98.8 | 99.96 | 0.07 | 99.93 |
| `recovery` | 85.9 / 99.39 | 99.97, 98.0 | 99.97 | 0 | 99.87 |

The target of 99.9% is missed because of the last machines, which lost about half of their time to steal and were only a quarter busy. A node served 42,000 remote reads a second with 0.55 cores, and its tunnel and kernel took 1.6 more. That is ten times the rate of a node among 256, on twice the cores. The earlier run on 256 nodes had 98.7% in `sale` at a third of this load, with over twice the cores.

## PostgreSQL before schema 5

One run each with `--database postgres` on 117 machines, with a primary and six standbys. Percent of reads within 10 ms / reads within 50 ms / writes within 100 ms:

| Phase | `flash_sale_sql`, scale 0.05, 100 clients (67c3785) | The same at 0.1 (8f8b8fc) | `catalog_sale`, 0.1, 16 clients (d6fd30d) | `flash_sale`, 0.1, 16 clients (8f8b8fc) |
|---|---|---|---|---|
| `steady` | 98.0 / 99.88 / 99.9 | 97.9 / 99.99 / 100.0 | 97.0 / 100.00 / 99.2 | 98.6 / 99.87 / 99.8 |
| `sale` | 98.8 / 99.98 / 100.0 | 95.4 / 98.86 / 39.9 | 96.7 / 100.00 / 98.4 | 99.9 / 100.00 / 100.0 |
| `hot_keys` | 98.1 / 99.96 / 99.9 | 94.2 / 98.12 / 3.7 | 96.4 / 99.94 / 88.4 | 99.9 / 100.00 / 100.0 |
| `backlog` | 96.8 / 99.91 / 99.9 | 95.9 / 99.06 / 38.9 | 92.8 / 99.89 / 97.9 | 99.6 / 99.99 / 100.0 |
| `replica_lag` | 97.0 / 99.99 / 100.0 | 93.3 / 98.47 / 51.5 | 92.8 / 99.70 / 28.8 | 99.5 / 99.98 / 99.9 |
| `cache_restart` | 96.5 / 99.98 / 100.0 | 96.1 / 99.42 / 6.4 | 92.9 / 99.91 / 86.6 | 99.0 / 99.99 / 100.0 |
| `primary_crash` |  |  |  | 56.1 / 57.87 / 33.1 |
| `all_failures` | 97.8 / 100.00 / 100.0 | 92.3 / 96.23 / 5.0 | 92.0 / 98.48 / 21.3 | 98.3 / 100.00 / 99.9 |
| `recovery` | 96.2 / 99.96 / 100.0 | 95.5 / 98.42 / 5.2 | 89.0 / 99.58 / 94.8 | 99.0 / 99.96 / 100.0 |
| Visibility p99 in `backlog`, ms | 313 | 408 | 424 | 141 |

The targets at 50 ms are 99.9% in a single failure and 99% in `all_failures`. With plain SQL writers, reads meet them at scale 0.05, though the worst phase has 99.88% of writes on time, so the score does not count. At 0.1 writes queue and reads **miss** them, and at 0.2 PostgreSQL stalls on the locks of hot rows, with 400 writer connections. The catalog **misses** in `backlog`, `replica_lag` and `all_failures`, where 0.55% of reads were refused. In `primary_crash` no standby is promoted, so reads fail until the server returns. [Recovery time](postgres-forks.md) has a short crash and a promotion.
