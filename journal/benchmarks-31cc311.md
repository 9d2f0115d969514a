# Benchmarks up to commit 31cc311

These figures predate the rebuilt client and transport, and some use features that are gone. [Benchmarks](../docs/benchmarks.md) has the current ones.

Each section gives its command, hardware and misses. A read is on time if it is answered correctly within 10 ms of its scheduled start; [Running workloads](../docs/workloads.md) has the rules. Figures from a shared machine are pessimistic and noisy.

## On-time share under failure

`./fencecache run workloads/NAME.json --scale 0.1 --seed N --output out`, then `scripts/check-availability out/report.json`: 80 cache nodes, 16 clients and 40,000 keys/s on one otherwise idle 32-vCPU AMD EPYC VM, at 2383799. Reads answered within 10 ms, in the worst of seeds 1 to 3:

| Phase | Target | `flash_sale` | `low_skew` | `high_skew` |
|---|---|---|---|---|
| `steady` | 99.95% | 99.997% | 100% | 99.996% |
| `sale` | 99.95% | 99.997% | 100% | 99.995% |
| `hot_keys` | 99.9% | 100% | 100% | 99.999% |
| `backlog` | 99.9% | 99.997% | 99.985% | 99.998% |
| `replica_lag` | 99.9% | 100% | 100% | 100% |
| `cache_restart` | 99.9% | 99.976% | 99.980% | 99.997% |
| `primary_crash` | 99.9% | 99.981% | 99.964% | 99.996% |
| `all_failures` | 99% | 99.996% | 99.990% | 99.998% |
| `recovery` | 99.9% | 100% | 99.998% | 100% |

The nine runs had no violation in 87.6 million answers, no lost write, no read over capacity, and no failed read after warm-up. The worst stream had 99.88%, visibility p99 was at most 183 ms, the stalest read 568 ms, and the primary's peak 326 reads/s of 3,000. At least 99.99% of writes were within 100 ms outside `primary_crash`.

**Three earlier runs of the same servers and client missed targets**, without a violation or lost write, and were repeated. They shared one VM whose vCPUs waited 160 to 2,300 s per run for the host's (the others: 4 to 260 s), which is the probable cause. Seed 1 of `flash_sale` had 93.7% in `primary_crash` and 98.6% in `all_failures`; seed 1 of `low_skew` had 73% to 94% in all phases but `recovery`; both also missed the write condition. `overload` had 98.9% in `recovery_4`.

On one machine, the launcher stops and restarts cache nodes on a quarter of the CPUs, or on half if most of them restart. The restart figures depend on that.

`overload.json`, same setup, seed 1, had no violation or lost write. The cache nodes' resident memory peaked between 7.4 and 7.7 GiB in every phase.

| Phase | On time | Refused | Refusal p99 |
|---|---|---|---|
| `restart_without_replicas` | 99.991% | 0 | |
| `total_cold_start` | 90.2% | 8.9% | 181 ms |
| `hard_deadline` (270,719 bypasses) | 99.73% | 0 | |
| `primary_group_down` | 65.6% | 34.3% | 51 ms |
| each `recovery_N` | 100% | 0 | |

While the cold start refused reads, 98.6% of the reachable database capacity yielded returned answers. 99.95% of that phase's writes were within 100 ms.

**At f262949, one run of `overload.json` was worse** and missed four conditions, with no violation or lost write. `steady` had 99.5% of reads and 99.68% of writes on time. `total_cold_start` had 85.3% and 99.76%, with a refusal p99 of 293 ms. `primary_group_down` had 55.9%. It used another VM, so it is not known whether the code or the host is the cause.

`./fencecache run workloads/hot_key_race.json --output out` (four keys, each with 5,000 reads/s and 100 edits/s, and slow fills; one run on 6 vCPUs of a busy VM) needed 17 database reads for 5,927 edits. No read failed, and the slowest took 35 ms. `HotKeyTest` covers writers that send no fill.

## Cache-aside on Valkey and memcached through the same failures

```sh
./fencecache run workloads/flash_sale.json --scale 0.03 --cache-count 8 --client-count 2 \
    --system fencecache --output out/peers      # or valkey, valkey-ttl, memcached-leases
```

One run each of 2.9 million answers, seed 1, with Valkey 9.1.0 and memcached 1.6.18 on the same store, faults, memory and checker; [workloads.md](../docs/workloads.md) has their configuration. A wrong answer counts as late. The runs had 6 vCPUs, one after another, of a 32-vCPU AMD EPYC VM whose other CPUs were busy, so the shares at 10 ms are noisy; compare those at 250 ms.

| Whole run | fencecache | Valkey cache-aside | Valkey, 4 s TTL | memcached leases |
|---|---|---|---|---|
| Answers over 5 s stale (P2) | 0 | 362,174 | 261,016 | 365,244 |
| Missed own write or went backward (P3, P4) | 0 | 23,054 | 22,002 | 16,712 |
| Stalest answer, s | 0.8 | 211.4 | 12.0 | 211.5 |

| % correct within 10 ms / within 250 ms / database reads per 1,000 keys | fencecache | Valkey cache-aside | Valkey, 4 s TTL | memcached leases |
|---|---|---|---|---|
| `steady` | 100.00 / 100.00 / 5 | 91.74 / 98.57 / 16 | 99.70 / 99.95 / 279 | 98.43 / 98.43 / 15 |
| `sale` | 99.82 / 100.00 / 5 | 93.26 / 99.18 / 43 | 99.26 / 99.80 / 292 | 98.87 / 99.09 / 40 |
| `hot_keys` | 99.98 / 100.00 / 3 | 92.33 / 97.63 / 50 | 92.93 / 98.49 / 244 | 93.66 / 98.59 / 45 |
| `backlog` | 99.18 / 100.00 / 5 | 92.64 / 98.55 / 58 | 99.07 / 99.79 / 293 | 98.03 / 98.29 / 56 |
| `replica_lag` | 99.83 / 100.00 / 4 | 59.16 / 59.51 / 58 | 65.51 / 65.81 / 293 | 59.82 / 59.93 / 57 |
| `cache_restart` | 99.92 / 100.00 / 8 | 92.12 / 92.65 / 108 | 98.69 / 99.82 / 310 | 92.22 / 92.32 / 107 |
| `primary_crash` | 99.75 / 100.00 / 5 | 93.74 / 95.71 / 68 | 96.41 / 99.86 / 292 | 93.76 / 95.43 / 66 |
| `all_failures` | 99.91 / 100.00 / 6 | 53.70 / 53.73 / 89 | 58.73 / 59.73 / 257 | 54.09 / 54.23 / 86 |
| `recovery` | 99.97 / 100.00 / 5 | 88.61 / 88.92 / 79 | 97.35 / 99.77 / 295 | 88.88 / 88.90 / 78 |

The peers fill from replicas, and a fill that a replica answers before it has applied a write stays until the next write or the TTL. Leases do not prevent that. A 4 s TTL holds the bound until replicas lag, at about 40 to 80 times our database reads. The peers have no invalidation pipeline, so `backlog` is no fault for them.

## The flash sale at full scale on one machine

`./fencecache run workloads/flash_sale.json --seed N --output D`, then `scripts/check-availability D/report.json`, at f262949. All 108 processes shared an otherwise idle 32-vCPU AMD EPYC VM with 125 GiB, with the settings for a crowded host. These are all four runs of that commit. They had no violation in 436 million answers and no failed read after warm-up, and lost none of 20.8 million acknowledged writes.

| Reads on time, % | Target | Seed 1 | Seed 2 | Seed 3 | Seed 4, `--read-scale 1.5` |
|---|---|---|---|---|---|
| `steady` | 99.95 | 99.997 | 99.997 | 99.995 | 99.995 |
| `sale` | 99.95 | 99.953 | 99.997 | 99.997 | 99.982 |
| `hot_keys` | 99.9 | 99.970 | 99.999 | 100.000 | 100.000 |
| `backlog` | 99.9 | **99.836** | 99.970 | 99.980 | 99.968 |
| `replica_lag` | 99.9 | **99.867** | 99.985 | 100.000 | 99.998 |
| `cache_restart` | 99.9 | **98.970** | 99.981 | 99.970 | 99.990 |
| `primary_crash` | 99.9 | 99.924 | 99.962 | 99.941 | 99.965 |
| `all_failures` | 99 | 99.678 | 99.992 | 99.985 | 99.985 |
| `recovery` | 99.9 | 99.987 | 100.000 | 100.000 | 99.999 |
| Writes within 100 ms, worst phase but `primary_crash`, % | 99.9 | **97.71** | 100.00 | 100.00 | 99.99 |
| Visibility p99 in `sale`, ms | 250 | 168 | 166 | 166 | 161 |
| Stalest read, ms | 5,000 | 276 | 715 | 384 | 665 |
| Read p99 by phase, ms | | 3.8 to 10.2 | 3.6 to 4.2 | 3.6 to 4.1 | 3.6 to 4.1 |
| CPU by phase, µs per key | | 34 to 50 | 31 to 46 | 27 to 44 | 22 to 31 |
| Time that vCPUs waited for the host's, s | | 549 | 38 | 3 | 6 |
| Every condition met | | **No** | Yes | Yes | Yes |

**Seed 1 missed four conditions**, probably because the hypervisor took 1.3 cores on average. The design has no margin for that. The [journal](late-reads.md#commits-at-the-end-of-a-backlog) has the runs of earlier commits, most of which missed a condition.

In seed 2, `sale` used 15.6 cores: cache nodes 6.3, clients with their generators 6.5, the store 2.5 and relays 0.3. At read scale 1.5 it used 17.2.

### Highest read scale

Read scale 1.5, or 600,000 keys/s, is the highest that met every condition. Scales 2 and 3 each saturated another such VM in one run of an earlier commit, with 36% and 20% on time in the worst phase and no violation. That VM was slower, so the limit on this one may be higher.

The `baseline` commit reaches 99.95% at 0.2 in `steady` (0.3 has 99.25%) and at 0.1 in `sale` (0.15 has 99.925%). That is one run with the same table and write rates, read rates stepped every 8 s, and a preload of only 400,000 rows.

### Collection pauses and JIT warm-up

One further run at 80d0f70's scheduling settings, with `-Xlog:safepoint,gc` and the clients' deoptimization log, over the 70 million reads of the scored phases:

| Event | Count | Pause, ms: median, p99, maximum | Late reads near it |
|---|---|---|---|
| Client pauses | 1,387 | 0.05, 1.0, 4.4 | 6 within 20 ms of the 14 over 1 ms |
| Pauses of cache nodes that were never restarted | 5,876 | 1.0, 2.3, 5.2 | 70 within 20 ms of 15 of the 16 over 3 ms. The other fell in a stall of all clients, with 1,148. |
| Deoptimizations in clients | 4 | | 0 within 100 ms |
| Pauses of restarted cache nodes | 1,533 | 1.2, 190, 1,263 | 417 of 8.8 million in the 27 s after 20 nodes start, the same share as in `sale` |

Neither shows in the scored on-time share. Those 20 nodes take 14 to 19 s to serve every slot, because they start on spare processor time. JIT warm-up of the whole cluster does show: the first 10 s of `preload` and the first 5 s of `warmup`, which are not scored, had 11% to 86% of reads on time.

## Against the `baseline` commit

`./fencecache run workloads/flash_sale.json --scale 0.2 --phases steady,sale`, alternately, on an otherwise idle 32-vCPU VM. No run had a violation.

| In `sale`, three runs | `baseline` | db97ac2 |
|---|---|---|
| CPU of all processes, µs per key | 281, 259, 256 | 133, 125, 136 |
| Reads on time, % | 99.931, 99.987, 99.946 | 100.000 in each |
| Database reads per 1,000 keys | 38 | 6 |
| Visibility p99, ms | Under 1 | 176, because of the near cache |

## Node start-up

`./fencecache bench restart` kills and restarts one of four cache nodes at a time. They hold two copies of 150,000 rows of 1 KiB, and one client makes 10,000 reads and 625 writes a second. Times run from the start of the process, and a hit counts only if it answered the client's read. Medians and ranges of nine restarts on an otherwise idle 32-vCPU AMD EPYC VM (f262949), in seconds:

| | First reply | First hit | Every slot copied |
|---|---|---|---|
| Plaintext | 0.38 (0.34-0.42) | 0.50 (0.41-0.59) | 1.24 (0.95-1.40) |
| `--tls` | 0.51 (0.46-0.61) | 0.65 (0.59-0.79) | 1.46 (1.35-1.69) |

All met the 1 s target, and 14 of the 240,000 reads meanwhile took over 10 ms. On eight vCPUs of a busy machine, the median first hit took 1.06 s, or 1.51 s with TLS. The [limits](restart-time.md) are the JVM's start, parsing the configuration, and code that is not yet compiled.

The node's share of reads then rises over 90 s. On a crowded host, or when many nodes start at once, the launcher confines them, and they take several seconds.

## Many idle connections

`./fencecache bench connections --tls --run-ms 2500`: 1,000 connections with 4 reads/s each, on six vCPUs of that VM while it was busy. Each figure is the median of three runs, in three invocations.

| | Invocation 1 | 2 | 3 |
|---|---|---|---|
| Node CPU per read, µs | 39 | 69 | 61 |
| Client CPU per read, µs | 62 | 87 | 79 |
| Time for 1,000 more connections to open at once, ms | 539 | 772 | 636 |
| p99 of reads meanwhile, ms | 16 | 19 | 15 |

A C server without TLS took 22 to 31 µs per read. The kernel has about 60% of the node's time.

## On separate machines

These runs used TLS and the [commands for many machines](../docs/workloads.md); one run each, at commit 2383799 unless stated. Cache nodes were 2-core VMs, load machines had 3 to 5 cores, and the group's members 2 to 8. Their processors differ by up to 2x. Traffic passes through a software tunnel that costs about as much CPU as a cache node does, and carries 40 to 160 MB/s per link. A bare 1.3 KB echo between five pairs (`sockperf under-load --tcp --full-rtt`, 5,000/s) took 1.2 to 3.9 ms at p50 and 9 to 18 ms at p99.9, so the targets apply at 50 ms. The [journal](many-machines.md) has the earlier and failed runs.

### The flash sale on 108 machines

`flash_sale.json` at scale 1: no violation in 97.3 million answers, none of 5.21 million writes lost or refused, no failed read and no read over capacity.

| Phase | Within 10 ms | Within 50 ms | Writes within 100 ms | Primary reads/s, peak |
|---|---|---|---|---|
| `steady` | 98.7% | 99.999% | 100% | 121 |
| `sale` | 98.7% | 99.999% | 99.997% | 87 |
| `hot_keys` | 99.5% | 100.000% | 99.24% | 113 |
| `backlog` | 89.1% | 99.992% | 99.11% | 112 |
| `replica_lag` | 99.0% | 100.000% | 100% | 100 |
| `cache_restart` | 98.5% | 99.998% | 99.73% | 119 |
| `primary_crash` | 98.7% | 99.999% | 96.4% | 155 |
| `all_failures` | 96.1% | 99.988% | 94.3% | 2,304 |
| `recovery` | 98.1% | 99.999% | 99.96% | 89 |

Reads meet every target at 50 ms. Writes **miss** their 99.9% in four phases, so the score does not count: 25,000 writes/s need 29 MB/s on each replication link.

![The stalest answer in each second of that run, with the faults shaded](staleness.svg)

### Real faults at peak

`machine_faults.json` on the same machines, at the flash sale's rates on 1 million rows, with faults applied from outside. No violation in 68.9 million answers, and none of 3.54 million acknowledged writes lost.

| Faults | Reads within 50 ms | Failed reads | Writes within 100 ms |
|---|---|---|---|
| Partitions of 6 s: each group member, then 20 cache nodes, then all relays one way | 99.92% | 34 | 76.6% |
| Clock steps of 60 s on the group, 20 cache nodes and four load machines | 99.78% | 0 | 89.5% |
| Power loss of all three members, then of 20 cache nodes | 58.6% | All, for 20 s | 26.9% |
| The primary's machine destroyed | 99.996% | 0 | 87.7% |
| The next 15 s | 100.000% | 0 | 100% |

With forwarding between followers (f593005), the cluster ran the same file on 19 machines, with all 25,000 writes/s but `--read-scale 0.05` and four cache nodes. No violation in 3.7 million answers, and none of 3.68 million acknowledged writes lost.

| Faults | Failed reads | Writes within 100 ms |
|---|---|---|
| None | 0 | 98.4% |
| Partitions of 4 s: each member, 10 s apart; then of 3 s: each pair | 0 | 64.1%; 16% failed |
| Clock steps of 60 s | 0 | 99.3% |
| Power loss of all three members | All, for 15 s | 51.0% |
| The primary's machine destroyed | 0 | 94.7%; the slowest took 1.6 s |
| The next 15 s | 0 | 100% |

Twice the leader was cut off while the previous partition's member was still catching up. Commits then waited for that member, and the writes of 4 s and 3 s failed.

### Growth on 473 machines

`growth.json --scale 0.33`: 1.3 million keys/s, 9.9 million rows, 256 cache nodes, eight relays, and 200 load machines with five clients each. Two load machines missed the start, so 990 of the 1,000 clients ran, and `merge` marks the run as failed. Their 186.2 million answers had no violation, and none of 1.10 million writes was lost. The [first check](many-machines.md#violations-from-an-understated-clock-error), which assumed a clock error of 100 ms, failed on 11 machines; their logs were rechecked with the measured 192 ms.

| Phase | Within 10 ms | Within 50 ms | Within 250 ms | Failed reads | Writes within 100 ms | Primary reads/s, peak |
|---|---|---|---|---|---|---|
| `sale` | 76.7% | 98.7% | 100.000% | 0 | 99.99% | 278 |
| `cache_restart` | 50.2% | 85.9% | 99.40% | 557 | 96.7% | 641 |
| `all_failures` | 56.9% | 90.1% | 99.78% | 152 | 87.1% | 4,495 |
| `recovery` | 70.2% | 96.4% | 99.999% | 0 | 99.99% | 98 |

Every on-time target is **missed**. The cache machines were 70% to 79% busy, and the busiest 98%. Scale 1 was not run.

### Read rate by cluster size

`read_ramp.json --scale` N/256 at 80d0f70, with 1.5 clients and half of a 3-core load machine per cache node. The three runs had no violation in 530 million answers and no lost write, with a clock error of at most 51 ms. Percent of reads within 50 ms (and within 10 ms):

| Reads/s per node | 2,000 | 4,000 | 6,000 | 8,000 | 16,000 | 26,000 | 34,000 |
|---|---|---|---|---|---|---|---|
| 20 nodes, 42 machines | 99.8 (91) | 99.1 (89) | 99.6 (87) | 98.8 (78) | 99.5 (64) | 99.1 (51) | 98.7 (48) |
| 80 nodes, 132 machines | 99.9 (98) | 99.8 (90) | 99.5 (66) | 98.8 (44) | 99.1 (21) | 95.5 (15) | 95.4 (12) |
| 256 nodes, 401 machines | 99.5 (96) | 98.4 (73) | 91.7 (12) | 82.3 (3) | 39.7 (0) | 15.7 (0) | 9.1 (0) |

| Highest step, reads/s (share of linear) | 20 nodes | 80 nodes | 256 nodes |
|---|---|---|---|
| With 99% within 50 ms | 520,000 | 1,280,000 (62%) | 512,000 (8%) |
| With 99% within 250 ms | 680,000, the last step | 2,720,000, the last step | 4,096,000 (at most 47%) |

The target of 90% of linear is **missed**. The first row is fragile: at 20 and 80 nodes the share stays near 99% over many steps, and some lower steps missed it. At its last step, 8.7 million reads/s, the largest cluster refused 3.9%.

The [bottleneck](../docs/sizing.md) is the cost per packet, first on the load machines. At 256 nodes and 13,000 reads/s each, the best load machine had 98.9% within 50 ms from the same cache nodes, and the median 51%. Clients used their [batch delay](batch-delay.md), which was not compared with none at 256 nodes.

### 321 processes on one machine

`./fencecache run workloads/growth.json --scale 0.005 --client-count 48 --phases sale,cache_restart`, on an otherwise idle 32-vCPU VM at ad1cea6: no violation in 1.95 million answers, with 99.999% and 99.6% within 10 ms. The primary group received about 600 probe requests a second.

## Against Valkey and memcached

```sh
unshare -n sh -c 'ip link set lo up && sysctl net.ipv4.tcp_congestion_control=reno &&
    ./fencecache bench peers --output out/peers'
```

One invocation at f262949 on an otherwise idle 32-vCPU AMD EPYC VM with 125 GiB, with Valkey 9.1, memcached 1.6.18 and Lettuce 7.9. The namespace gives the peers the congestion control that we use on loopback. It has no network, so run the command once without it to install them. Costs vary by about 25% from minute to minute, so overlapping ranges are not a ranking.

The systems alternate after a warm-up, on 1M rows of 1 KiB. Each server has one core and the same memory limit; our cache node shares its core with the relay. Every byte of every answer is verified; freshness is not checked here. Valkey, memcached and the cache node had 91% to 99% of their memory in huge pages; in `gateway_resp` neither side had any. Figures are medians, with the range of nine runs.

**Shared memory needs client and node on one host.** Between hosts, only the TCP rows apply. `peers.json` reports the advantage of each comparison's first row.

| Comparison | Unit | Our transport | fencecache | Best peer | Advantage | Target |
|---|---|---|---|---|---|---|
| `client_near_cache` | CPU µs per read | Shared memory | 2.0 (1.8-2.6) | 4.9 (4.4-6.5), tuned Lettuce with tracking and Caffeine, Unix socket | 2.50 | 2: met. 4: **missed** |
| `client_remote` | CPU µs per read | Shared memory | 3.2 (2.3-6.8) | 4.7 (4.1-5.4), tuned Lettuce, Unix socket | 1.44 | 3: **missed** |
| | | TCP | 3.5 (2.6-5.0) | 4.9 (4.1-6.5), tuned Lettuce, TCP | 1.42 | **Missed** |
| `node_depth_16` | 1,000 hits per CPU second | Shared memory | 1,193 (934-1,445) | 606 (572-785), Valkey, Unix socket | 1.97 | Ahead: met. 2: just **missed** |
| | | TCP | 759 (555-931) | 515 (439-692), Valkey, TCP | 1.48 | Ahead: by the median. 2: **missed** |
| `node_depth_1` | 1,000 hits per CPU second | Shared memory | 567 (432-647) | 175 (143-218), memcached, Unix socket | 3.24 | Level: met |
| | | TCP | 98 (83-121) | 99 (80-111), memcached, TCP | 0.99 | Level, within the noise |
| `gateway_resp` | 1,000 hits per CPU second | TCP | 463 (410-543) | 416 (385-641), Valkey, TCP | 1.11 | 1.5: **missed** |
| `entry_overhead` | Bytes per entry | | 71 | 163 (160-164), Valkey | 2.29 | 2: met |

- **Clients.** One application core, Zipf 0.99, 128 reads in flight, 1.5% writes through a second client, and about 100,000 local entries or none. The figure is the CPU of the application plus the cache node and relay, or plus Valkey. Local hits were 82% for us and 78% for Lettuce. Our client sends one request for a batch's reads of the same key. About 0.1% of our remote reads reached the database. The database, which the peers do not have, used a further 2.0 µs per read with the near cache and 1.9 µs without. Three invocations on a busy machine had near-cache advantages of 1.95 to 2.83.
- **Other client libraries.** "Tuned" Lettuce has Netty's flush consolidation. Default Lettuce cost 6.7 µs with a local cache (advantage 3.4) and 17.4 µs without (5.0 against our TCP row). Jedis on 16 threads cost 27.2 µs (7.9).
- **The missed client targets.** A remote read takes 1.8 µs in the client and 1.3 in the node and relay; the target allows 1.6 for both. With a near cache they take 1.4 and 0.5, and the target allows 1.2. Wake-ups and memory latency are the largest parts; the [journal](client-engine.md#a-budget-per-read) has the budget and the designs tried.
- **Servers.** Uniform keys on 64 busy-polled connections. The gateway serves 100,000 rows from its near cache at depth 16.
- **Entry overhead** is for a 256 MB cache, values of 64 B to 4 KiB, and twice as much data as fits. It is the node's whole memory block, or the growth of a peer's resident memory, less the keys and values held. memcached had 200 bytes. The JVM is not counted: our process took 439 MB, Valkey 276 MB and memcached 265 MB.

## Calls by value size

`./fencecache bench operations --run-ms 500 --table-size 32MiB`: medians of three runs at 80d0f70 on six vCPUs of that VM while it was busy, with a shared disk. Rates varied by up to 3x between runs. There is one client thread, and one core for the cache node, relay and gateway together. Small values travel through shared memory, and large ones through TCP. Asynchronous calls keep about 128 keys or 5 MiB in flight, and `getAll` has 20 keys. The near cache is off unless stated.

| | 100 B | 1 KiB | 100 KiB | 1 MiB |
|---|---|---|---|---|
| `get`, p50 / p99 µs | 193 / 480 | 179 / 530 | 285 / 930 | 840 / 3,400 |
| `get` from the near cache, p50 µs | 0.4 | 0.4 | 3.5 | 30 |
| `getAll`, p50 / p99 µs | 235 / 540 | 254 / 530 | 1,080 / 1,760 | 8,700 / 18,000 |
| RESP `GET` of a hot row, p50 / p99 µs | 135 / 2,900 | 110 / 1,230 | 149 / 400 | 600 / 3,200 |
| HTTP `GET` of a hot row, p50 / p99 µs | 175 / 3,300 | 204 / 4,000 | 204 / 1,520 | 650 / 3,000 |
| `commitValue`, p50 / p99 ms | 4.4 / 10 | 4.2 / 15 | 6.5 / 14 | 20 / 43 |
| `getAsync`, keys/s | 301,000 | 251,000 | 20,400 | 2,150 |
| `getAllAsync`, keys/s | 253,000 | 221,000 | 29,400 | 2,160 |
| `commitValueAsync`, rows/s | 12,600 | 10,600 | 610 | 65 |
| `getAsync`, client + server CPU µs | 2.9 + 1.2 | 3.3 + 1.9 | 39 + 48 | 380 + 430 |

### Small values beside large ones

Large values travel on a second connection, and a node writes them in 64 KiB slices while it also serves small reads. They still share the processors.

| `get` of 100 B | p50 µs | p99 µs |
|---|---|---|
| Alone | 199 | 690 |
| While another client reads 1 MiB values without a pause | 197 | 2,480 |
| While the same client does | 135 | 550 |
| While the same client keeps four in flight | 182 | 670 |

## Cores per cache node

`./fencecache bench cores --run-ms 800` at f262949, on the otherwise idle VM. 64 TCP connections read 1 KiB values, while a client commits 10,000 to 14,000 other rows a second. Thousands of hits per second, as the median and range of three runs:

| Cores | 16 in flight per connection | One in flight |
|---|---|---|
| 1 | 580 (521-583) | 81 (62-85) |
| 2 | 1,400 (1,330-1,456) | 207 (186-209) |
| 4 | 2,671 (2,637-2,784) | 388 (361-411) |
| 8 | 4,577 (4,324-4,773) | 695 (652-697) |

With 8 cores at depth 16, the node kept only 6.4 busy.

## Distance from the roofline

`./fencecache bench sockets` exchanges the bytes of 1 KiB reads over loopback TCP and does nothing else. On seven vCPUs of that VM while it was busy, both sides together took 72 µs of CPU per read with one read per round trip, 4.4 µs with 16, and 0.68 µs with 128 (medians of three runs; the worst was up to twice that). Most of it is waking an idle virtual CPU.

The batched floors count 0.68 µs for each transfer of a value, and take a log write as one transfer. The measured costs include every process involved. Apart from `client_remote`, they are from one run of `./fencecache bench operations --value-bytes 1024 --run-ms 1500` at 2383799.

| Operation | Unavoidable work | Floor, µs | Measured CPU, µs | Distance |
|---|---|---|---|---|
| Hit, one at a time (100 B) | One round trip | 72 | 207: client 140, node and relay 66 | 3x |
| Hit, `client_remote` over TCP | One transfer | 0.68 | 3.5: client 2.0, node and relay 1.4 | 5x |
| Miss, asynchronous | Origin to client, client to node | 1.4 | 35: client 12, node and relay 10, database 14 | 26x |
| Write, asynchronous | To the leader, two followers and the node; three log writes | 4.8 | 152: client 12, node and relay 12, database 128 | 32x |

## The cost of TLS

`./fencecache bench operations --tls --value-bytes 1024,102400 --run-ms 500 --table-size 32MiB`, alternately with the plaintext runs above; medians of three. TLS always uses sockets.

| | Plaintext | TLS |
|---|---|---|
| `getAsync` of 1 KiB, 1,000 keys/s | 251 (230-287) | 264 (237-289) |
| Its client + server CPU, µs | 3.3 + 1.9 | 3.6 + 2.0 |
| `getAsync` of 100 KiB, 1,000 keys/s | 20 (16-33) | 18 (17-20) |
| Its client + server CPU, µs | 39 + 48 | 56 + 50 |
| `get` of 1 KiB, p50 µs | 179 | 187 |
| `commitValueAsync` of 1 KiB, 1,000 rows/s | 10.6 (7.9-11.1) | 10.1 (8.5-10.1) |
| `get` of 100 B beside four of 1 MiB, p50 µs | 182 | 399 |

## The built-in store

`./fencecache bench store` commits single rows (mean 1,150 bytes) in an open loop through one Java client, by default 25,000 a second to three members and six replicas. All processes shared a 32-vCPU AMD EPYC VM (125 GiB) and its one disk. For the first three rows it was otherwise idle; the others had 8 cores while **it was busy**.

| Measurement | Options | Commit | Result |
|---|---|---|---|
| 50,000 writes/s for two minutes from a cold start, one run | `--writes-per-s 50000 --intervals 12` | f262949 | None failed. By interval, p50 was 17-27 ms and p99 29-49 ms; the slowest took 109 ms. On 8 busy cores, three runs refused 3%, 4% and 50%. |
| CPU per write in that run, after the first interval | | | Leader 17-24 µs, two followers 25-31 µs, six replicas 17-23 µs: 60-73 µs, against a roofline near 10 |
| Memory and disk in that run | 345 MB table | | Replica 1.4 GB, member 1.9 GB, 0.9-3.7 GB of disk on the leader |
| 3M rows (3.5 GB), two runs | `--rows 3000000 --replicas 1 --store-heap 8GiB --fault restart --interval-s 8 --intervals 5` | 23f30fd | Loaded in 38 s. Member 6.8 GB, replica 5.2 GB. The kill delayed commits by up to 1.7 s, and the member caught up in 22 and 33 s. In the other intervals, p50 was 23-93 ms and the slowest commit 66-263 ms. None failed. |
| Values of 690 KB, one run | `--rows 500 --value-bytes 690000 --writes-per-s 250 --interval-s 5 --intervals 3` | 8b6af0c | Saturates at 150 MB/s |
| 110 MB/s per member, 4 ms round trip, one run | `--link-delay-ms 2 --replicas 2 --rows 100000 --interval-s 5 --intervals 7 --fault restart`, [shaped with `tc`](store-forwarding.md) | 45fc48d | The member caught up in 8.5 s, with a p50 of 25-33 ms and a slowest commit of 69 ms. The current catch-up pace was not measured on such links. |

`scripts/check-power-loss` (db97ac2) found no lost write after any of ten power losses, with 40,373 writes acknowledged.

## Thirty minutes of random faults

The `workload.json` of `./fencecache workload random-faults --first-seed 8000 --duration-s 1800`, run with TLS on [17 machines](../docs/workloads.md) of one or two cores, at 8f76c21: no violation in 7,795,498 answers, none of 1,330,650 acknowledged writes lost, and the cluster recovered. The stalest answer was 4.45 s old. Three of the 450 faults found no primary to act on. The check passed both with the computed clock error of 378 ms and with 100 ms.

| Peak MiB, summed over the role | 0-5 min | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| cache | 857 | 872 | 874 | 857 | 873 | 872 |
| client | 1,246 | 1,197 | 1,287 | 1,285 | 1,100 | 1,144 |
| relay | 999 | 1,206 | 996 | 944 | 1,179 | 1,209 |
| replica | 1,396 | 1,400 | 1,157 | 1,150 | 1,145 | 1,269 |
| primary group | 2,731 | 2,473 | 2,675 | 2,998 | 3,334 | 2,614 |
| primary group, disk | 239 | 239 | 257 | 273 | 283 | 266 |

Disk use ended at 193 MiB. [Operations](../docs/store.md#memory-and-disk) gives its bound.

## PostgreSQL

PostgreSQL 15 and the cluster ran on one 32-vCPU AMD EPYC VM with one disk. The primary had `fsync` on.

### Flash sale

`./fencecache run workloads/flash_sale.json --database postgres --scale 0.1`, with 80 cache nodes and six standbys, on an
otherwise idle machine (ad1cea6, one run). Values are in a `bytea` column, which lets writers refill the cache; JSON rows need a database
read after each edit. There was no violation in 9.4 million answers, and none of 489,364 writes was lost.

| Phase | Target | Reads on time | Writes within 100 ms |
|---|---|---|---|
| `steady` | 99.9% | 99.995% | 100% |
| `sale` | 99.9% | 100.000% | 100% |
| `hot_keys` | 99.9% | 99.999% | 100% |
| `backlog` | 99% | 99.992% | 100% |
| `replica_lag` | 99.9% | 99.999% | 100% |
| `cache_restart` | 99.9% | 99.989% | 100% |
| `primary_crash` | | 48.9% | 21.4% |
| `all_failures` | | 99.18% | 87.8% |
| `recovery` | | 99.996% | 100% |

In `primary_crash` no standby is promoted, so reads fail until the server has recovered and the caches have refilled. The late writes of
`all_failures` are [only partly explained](postgres-commits.md). The run needs the whole machine: on 14 cores of a busy one, it missed every target (48% to 98%).

### Plain SQL writes, crash and promotion

`./fencecache run workloads/postgres_faults.json --database postgres --scale 0.1` (same machine and commit) makes 20% of its writes
in plain SQL. It had no violation in 5.4 million answers. In another run, on 14 busy cores, PostgreSQL itself may have lost up to 1,127 of 291,253 commits
in the promotion, and all 155,877 written rows were read back. Neither run lost any other write.

| `sale` | `backlog` | Three standbys crash | Primary crash | The next 15 s | Promotion | The next 10 s |
|---|---|---|---|---|---|---|
| 99.96% | 99.95% | 99.71% | 72.3% | 99.89% | 81.6% | 88.8% |

After the promotion the empty caches refill from the new primary alone, at the limit of its read capacity.

### Write rate

`./fencecache run workloads/postgres_writes.json --database postgres`: single-row API commits of about 1 KiB with one standby, on an
otherwise idle machine (8f76c21). Writes within 100 ms, in one run each:

| Rows/s | Keys | Duration | 2 MB WAL segments | 16 MB WAL segments |
|---|---|---|---|---|
| 18,000 | Half Zipf 0.99, as in the flash sale | 15 s | 100% | 100% |
| **25,000** | The same | 30 s | 98.9% | 100% |
| 25,000 | Uniform | 30 s | 91.3% | 99.4% |
| 35,000 | Uniform | 15 s | 78.2% | 97.8% |

The runner creates servers with 2 MB segments, which [suit the flash sale](postgres-commits.md#measuring-on-a-shared-machine) and **miss** the target of 25,000.
16 MB is PostgreSQL's default; for that column, remove `--wal-segsize` from `LocalServer`.

### Trigger cost

`./fencecache bench postgres --seconds 4` (ca5550d): pgbench on two equal tables of 1 million narrow rows, alternately. The primary, a
standby and the cluster shared 6 cores of a **busy machine**. Rows per second, as the median and range of three runs.

| `UPDATE` | No trigger | Cached table | Cost |
|---|---|---|---|
| 1 row, 1 client | 1,605 (1,572-1,656) | 1,267 (1,222-1,294) | 21% |
| 1 row, 32 clients | 17,490 (14,480-19,004) | 10,163 (9,122-10,554) | 42% |
| 5 rows, 32 clients | 67,763 (58,506-72,122) | 30,591 (29,428-32,569) | 55% |
| 1 row, uncached column, 32 clients | 11,285 (8,016-16,329) | 7,264 (5,658-8,347) | 36% |

An earlier run of the same trigger (bdca059, 16 MB WAL segments) had higher rates with 32 clients, and costs of 9%, 28%, 62% and 10%.
A first `UPDATE` of all 1 million rows, in psql, takes 10.4 s (9.7-10.7) instead of 4.2 s (3.5-4.3).

## Relay drain rate

`./fencecache bench relay --subscribers N` builds a backlog of 2 million records and times it from an in-memory primary through one relay thread to the subscribers, over loopback TCP in one JVM. Each record goes to two subscribers, which check each slot's sequence. Three runs on an otherwise idle 32-vCPU AMD EPYC VM (f262949); the first includes JIT warm-up. The target is 1 million.

| Subscribers of the relay | Million records/s |
|---|---|
| 80 | 2.42, 2.34, 2.80 |
| 256 | 1.74, 2.30, 2.00 |
| 1,000 | 1.02, 0.91, 1.42 |

## Simulation and mutants

| Command | Result |
|---|---|
| `./fencecache simulate --first-seed N --seed-count M`: 103,400 seeds at commit f6b00d6 | No violation or failed recovery in 169 million checked reads and 461 simulated hours |
| The same at 23f30fd: 3,000 seeds | None in 5.1 million checked reads |
| `scripts/check-mutants` | 44 of 44 code mutants caught; all 68 rows of the model's mutant list pass |
