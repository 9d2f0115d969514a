# Where the time goes

The main job is `marketplace.json` at scale 1 on PostgreSQL 15, with TLS, `fsync` and `full_page_writes`: 400,000 keys read and 25,000 rows written a second, in three zones. Every figure is a single run.

The machines are rented VMs, joined by a software tunnel with a round trip of 2 ms: a primary with its origin (8 cores, the largest available), six standbys (4), three relays (2), 80 cache nodes (2), and 25 load machines (4) with four clients each. Their processors differ by up to a factor of two, and their steal time changes from minute to minute.

## Questions

1. Does plain PostgreSQL hold the writes? (35 machines, `--system none`)
2. Which resource limits the whole job, and which machines are last? (115 machines, with `--system echo` as the floor)
3. Do reads survive a saturated primary once its stream is kept open, and are 24 larger cache nodes better than 80? (59 machines)
4. Is the rate per node at 256 nodes within 90% of that at 32? Does `growth.json` hold with few large nodes and clients? (401 and 144 machines; the answers are in [Runs on separate machines](many-machines.md#256-nodes-against-32))
5. What do the changes since the first measurement gain? (115 machines)
6. What does the final build achieve at scale 1, and with half of the writes, beside `--system echo` and `--system none` on the same machines? Are the clients' own refusals gone? Why did 32% of reads fail in `hot_keys` at scale 1? (59 machines)
7. With less work on the primary, do 8 cores carry scale 1, and do reads still fail while standbys lag and when a zone returns? One machine cannot tell, since its primary can use any core and its clients share theirs with the servers. (59 machines: ea6ee852 with the same runner, the new build, `--system none` and `--system echo`)

## How it is counted

The job is open loop, so every machine finishes its schedule at the same time. The equivalents are:

- **Time against the limit:** the seconds that the busiest machine needs for one second of the sale. The limit is the same machine with plain PostgreSQL. For reads, the limit is an echo server on the same machines at the rate of our remote reads.
- **Half, 90% and the last machine:** the load machines, ordered by their share of reads on time and by the lateness of their schedule.
- **Shares of time:** `/proc/stat` and each thread's `schedstat`, once a second. Sending is the CPU time of the tunnel, kernel threads and the VM's own processes; a program's system calls count as computing. PostgreSQL's wait events come from `pg_stat_activity`, ten times a second. ICMP round trips were timed during the runs.

## First measurement (fe91e712)

| One second of the sale | Limit | Measured | Ratio |
|---|---|---|---|
| Time of the primary's machine | 0.71 s | 1.13 s: saturated, at 21,600 of 24,300 updates | 1.6 |
| Reads later than 10 ms, with half of the writes, in `backlog` | 5.3%: the echo's 13.6%, for 39% remote keys | 11.5% | 2.2 |
| Reads later than 50 ms | 0.6% | 1.4% | 2.2 |

So these machines cannot show 99% within 10 ms or 99.9% within 50 ms. With all 400,000 keys remote, the echo has 39.7% and 95.2%.

**At scale 1 the cluster collapsed.** No answer broke a promise, but most reads failed from `sale` to the end.

| Phase | Reads within 10 / 50 ms, % | Failed, % | Median and p99, ms | On time at the median, 90% and last machine, % | Their lateness p99, ms | Writes within 100 ms, % |
|---|---|---|---|---|---|---|
| `steady` | 83.0 / 97.4 | 0 | 1.0, 84 | 85, 65, 54 | 7, 14, 20 | 99.0 |
| `sale` | 36.6 / 47.3 | 37 | 40, 2,023 | 36, 33, 27 | 19, 38, 586 | 0.6 |
| The nine later phases | 1 to 19 / 1 to 24 | 57 to 96 | 42 to 2,007, timeout | All alike | | 0 |

With half of the rows and writes and all reads (`--scale 0.5 --read-scale 2`), and a real partition of the lost zone:

| Phase | Reads within 10 / 50 ms, % | Failed, % | Median and p99, ms | On time at the median, 90% and last machine, % | Their lateness p99, ms | Writes within 100 ms, % | Visibility p99, ms |
|---|---|---|---|---|---|---|---|
| `steady` | 82.8 / 96.46 | 0 | 1.3, 95 | 92, 58, 55 | 5, 17, 45 | 98.5 | 126 |
| `sale` | 53.9 / 69.89 | 6.0 | 6.6, 1,663 | 56, 45, 39 | 18, 22, 79 | 59.8 | 2,474 |
| `hot_keys` | 90.6 / 98.62 | 0 | 0.6, 61 | 94, 77, 71 | 3, 14, 22 | 92.0 | 183 |
| `backlog` | 88.5 / 98.63 | 0 | 0.8, 58 | 93, 73, 61 | 4, 10, 11 | 85.0 | 222 |
| `replica_lag` | 46.0 / 63.31 | 25.4 | 15, 2,007 | 47, 39, 35 | 13, 15, 20 | 80.0 | 1,245 |
| `cache_restart` | 85.3 / 98.45 | 0 | 0.9, 60 | 90, 72, 61 | 5, 10, 14 | 95.6 | 158 |
| `all_failures` | 88.6 / 98.84 | 0 | 0.8, 54 | 91, 80, 64 | 4, 8, 10 | 95.2 | 197 |
| `zone_degraded` | 90.6 / 99.69 | 0 | 0.7, 33 | 92, 82, 74 | 4, 7, 10 | 99.9 | 166 |
| `zone_loss` | 87.1 / 99.37 | 0 | 1.0, 43 | 90, 76, 62 | 6, 11, 12 | 99.2 | 140 |
| `zone_return` | 73.6 / 88.73 | 2.8 | 2.0, 1,106 | 77, 37, 32 | 10, 688, 750 | 91.6 | 1,409 |
| `recovery` | 80.5 / 95.44 | 0 | 1.2, 154 | 88, 58, 52 | 5, 23, 245 | 98.0 | 170 |

Percent of each role's core time in `backlog`. The last column is the time that the role's threads waited for a core, per unit of time that they ran.

| Role | Computing | Sending | The runner | Disk wait | Steal | Idle | Run queue |
|---|---|---|---|---|---|---|---|
| Primary, plain PostgreSQL, scale 1 | 42 | 27 | 2 | 1 | 1 | 27 | 2.6 |
| Primary, scale 1 | 73 | 15 | 3 | 0 | 4 | 6 | 10.1 |
| Primary, half of the writes | 52 | 16 | 4 | 1 | 7 | 21 | 2.3 |
| Standbys, the same run | 32 | 16 | 5 | 1 | 7 | 39 | 0.8 |
| Relays | 7 | 24 | 9 | 0 | 2 | 58 | 1.0 |
| Cache nodes | 11 | 30 | 9 | 0 | 10 | 41 | 1.4 |
| Load machines | 28 | 30 | 4 | 0 | 7 | 31 | 2.1 |

- **Writers wait for the primary's processors.** At scale 1, on average 100 sessions waited for `WALWrite`, 90 for `BufferContent` and 51 for a row, behind holders that had no core. With plain PostgreSQL those were 9, 0 and 0. The disk was busy for a tenth of the time.
- **Reads wait for packets.** A cache node's machine spends nearly three times as long on the tunnel as on the node. An ICMP round trip from a load machine took 2.4 ms at the median and 22 ms at p99.
- **The last machines had the most steal time**, and no more work: their read counts differ by under 1%. Its correlation with the on-time share is -0.86 to -0.96, and -0.95 for the echo. The last machine in `backlog` lost 34% of its time. In `zone_return`, the last are those whose clients have just restarted. Clients also compile for their first minute, with half a core per machine, which is why `steady` is worse than later phases.

### Why reads failed

The primary's origin shares the saturated machine, and its event loop got 0.16 to 0.35 cores. That alone would only delay the stream. These made it an outage:

| Cause | Change |
|---|---|
| After 750 ms of silence a relay closed its stream. The new connection's handshake waited behind those of 180 clients and nodes, timed out, and was repeated. Relays fell 6 to 11 s behind while probes still succeeded, so every read bypassed the caches. | The old connection stays open until either delivers a batch. |
| The fallback origin took over and stepped down every few seconds, and loaded the log each time. It then exited with 6.9 GiB resident on an 8 GiB machine; the runner had given it the built-in store's heap. | A repeated takeover lasts until the other origin has been on time for 20 s. Origins keep the default heap. |
| Feed replays added up to frames of 42 MB. The send threw, and the node then failed at every tick. | A frame has at most 8 MiB, of the latest segments. |

### Plain PostgreSQL

In the first control, six standbys followed the primary directly, with `hot_standby_feedback`. It held scale 1 with 99.99% of writes on time, except in two cases.

- **After a checkpoint**, full-page writes raise the WAL from 12 MB/s to between 74 and 94, for about 25 s. The primary's link carried 310 to 420 MB/s, and 9.7% of the sale's writes were on time. The runner now sends the WAL into each zone once.
- **When the lost zone returned**, 0.3% were on time. The backends' CPU rose from 2.9 to 5.5 cores, and HOT updates fell from 75% to 30%. The lost standbys' slots hold back the cleanup of row versions through the loss and about 50 s of crash recovery.

The runs with fencecache therefore had `hot_standby_feedback` off, and `vm.nr_hugepages` set for the buffers.

The runner's parser of `ss` took 0.2 cores of every machine in these runs, in one burst a second. A regular expression backtracked on sockets without a process.

### A second control

With those settings and one WAL stream per zone, plain PostgreSQL held scale 1 with 4.4 of 8 cores, 2.1 of them in backends. At least 99.9% of writes were on time, except in `zone_degraded` (89.6%, at a checkpoint) and in `zone_return` (98.0%, while its clients started). The three changes were measured together.

### 24 nodes of 4 cores (c518d426)

With the three fixes above, at scale 1, `steady` had 92.5% and 98.4%, and 97% on the median machine against 85%. The parser's fix is part of that. The primary still saturated, at 23,100 updates a second. Of its running backends, 45% were in the writers' statements and triggers, 18% in the checker's version query, 14% in reads, 12% in `BEGIN` and `COMMIT`, 7% in the cleanup and 2% in rounds.

About 1% of reads failed in `hot_keys`, `backlog` and `zone_loss`, but 48% to 70% while the standbys lagged. The longer takeovers had a cost: both origins answered probes, so each relay moved its stream about once a second. A stream now stays where it advances.

Wrong guess: that `nice` would give the origin more of the machine. Each backend has its own session, and the kernel's autogroups share the processors by session. The whole origin therefore counts as one backend.

## Second measurement (594d01f8 and 7c2ae6bd)

New machines of the first layout, with the origin's autogroup at nice -10. **They had two to three times the steal time**, so compare the failed reads, and compare lateness only with their own echo.

| One second of the sale | Limit | Measured | Ratio |
|---|---|---|---|
| Time of the primary's machine, without its steal time | 0.55 s, from the second control | 0.92 s: saturated, at 23,100 of 24,300 updates | 1.7 |
| Reads later than 10 ms, with half of the writes, in `backlog` | 19%: the echo's 48%, for 40% remote keys | 21% | 1.1 |
| Reads later than 50 ms | 6.2% | 5.6% | 0.9 |

The echo ran some minutes later, when its load machines had 27% steal time against 16%, so the last two ratios are rough.

At scale 1 (594d01f8) the primary is still saturated and writes time out, but the reads no longer collapse:

| Phase | Reads within 10 / 50 ms, % | Failed, % | Median and p99, ms | On time at the median, 90% and last machine, % | Their lateness p99, ms | Writes within 100 ms, % | Visibility p99, ms |
|---|---|---|---|---|---|---|---|
| `steady` | 74.4 / 90.10 | 3.8 | 1.7, 158 | 79, 48, 45 | 9.5, 86, 138 | 62.6 | 230 |
| `sale` | 64.9 / 81.01 | 6.9 | 2.8, 684 | 69, 48, 42 | 11, 70, 153 | 0.7 | 2,359 |
| `hot_keys` | 52.2 / 62.04 | 32.1 | 1.5, 1,303 | 54, 43, 41 | 14, 51, 72 | 0.4 | 416 |
| `backlog` | 71.3 / 90.24 | 0.9 | 2.3, 173 | 68, 54, 48 | 14, 47, 89 | 5.4 | 532 |
| `replica_lag` | 64.7 / 81.94 | 2.3 | 3.5, 705 | 61, 45, 42 | 10, 31, 74 | 4.5 | 1,057 |
| `cache_restart` | 63.8 / 80.63 | 4.0 | 3.4, 782 | 69, 50, 47 | 7.0, 33, 45 | 0.0 | 995 |
| `all_failures` | 65.2 / 82.06 | 3.9 | 3.3, 856 | 66, 54, 51 | 6.7, 26, 87 | 0.0 | 1,253 |
| `zone_degraded` | 62.9 / 79.31 | 6.3 | 3.7, 881 | 69, 46, 42 | 5.3, 27, 62 | 0.0 | 1,671 |
| `zone_loss` | 61.2 / 80.60 | 5.7 | 4.4, 893 | 61, 46, 43 | 9.0, 29, 134 | 0.0 | 1,491 |
| `zone_return` | 63.5 / 79.45 | 8.7 | 2.9, 1,016 | 67, 42, 23 | 9.5, 672, 938 | 0.0 | 1,384 |
| `recovery` | 78.1 / 93.93 | 1.6 | 1.3, 125 | 82, 61, 53 | 4.9, 36, 87 | 0.0 | 301 |

With half of the rows and writes (7c2ae6bd), and a real partition of the lost zone:

| Phase | Reads within 10 / 50 ms, % | Failed, % | Median and p99, ms | On time at the median, 90% and last machine, % | Their lateness p99, ms | Writes within 100 ms, % | Visibility p99, ms |
|---|---|---|---|---|---|---|---|
| `steady` | 79.4 / 96.16 | 0.9 | 1.2, 80 | 81, 57, 52 | 4.5, 37, 52 | 97.8 | 199 |
| `sale` | 81.2 / 95.61 | 0.5 | 1.4, 109 | 90, 55, 46 | 4.0, 20, 65 | 97.4 | 256 |
| `hot_keys` | 87.9 / 97.53 | 0.1 | 0.6, 90 | 92, 66, 59 | 4.8, 39, 120 | 96.8 | 242 |
| `backlog` | 78.9 / 94.44 | 0.7 | 1.4, 138 | 82, 55, 48 | 6.2, 49, 264 | 95.8 | 356 |
| `replica_lag` | 82.2 / 95.91 | 0.1 | 1.2, 111 | 90, 57, 56 | 3.9, 34, 59 | 90.1 | 168 |
| `cache_restart` | 79.1 / 94.27 | 0.1 | 1.3, 173 | 85, 55, 49 | 4.8, 36, 124 | 87.8 | 210 |
| `all_failures` | 78.0 / 93.07 | 0.8 | 1.4, 157 | 84, 54, 43 | 5.7, 35, 136 | 94.3 | 230 |
| `zone_degraded` | 78.8 / 94.11 | 0.7 | 1.2, 151 | 88, 54, 46 | 3.9, 28, 128 | 96.9 | 222 |
| `zone_loss` | 79.8 / 95.91 | 1.3 | 1.1, 87 | 86, 61, 43 | 4.5, 20, 121 | 97.1 | 184 |
| `zone_return` | 74.1 / 89.46 | 5.2 | 1.5, 420 | 80, 44, 27 | 8.5, 403, 946 | 91.8 | 778 |
| `recovery` | 82.8 / 95.43 | 1.7 | 0.9, 93 | 91, 59, 50 | 2.9, 27, 532 | 96.5 | 182 |

| Role, in `backlog` | Computing | Sending | The runner | Disk wait | Steal | Idle | Run queue |
|---|---|---|---|---|---|---|---|
| Primary, scale 1 | 66 | 11 | 2 | 0 | 13 | 8 | 9.5 |
| Primary, half of the writes | 46 | 17 | 1 | 1 | 2 | 33 | 1.1 |
| Standbys, the same run | 30 | 14 | 2 | 1 | 13 | 40 | 0.7 |
| Relays | 9 | 20 | 3 | 0 | 33 | 35 | 1.7 |
| Cache nodes | 12 | 25 | 2 | 0 | 22 | 38 | 1.7 |
| Load machines | 29 | 23 | 2 | 0 | 16 | 30 | 2.3 |

The last machines again had the most steal time, 36% to 44%, with a correlation of -0.94. Those under 5% had 90% to 96% on time in every phase. Neither run had a violation, in 112 and 119 million answers. With half of the writes, nearly every failed read was shed by its own stalled client.

## Third measurement (d5a8ac6f)

59 machines: the first layout with 24 cache nodes of 4 cores, and the origin's autogroup at nice -10. The clients no longer [shed load by its latency](load-shedding.md#removing-the-limiter). The load machines lost about 15% of their time to steal. `zone_loss` is the runner's fault alone, without a partition.

The primary's machine was replaced twice because of its steal time. The first ran plain PostgreSQL (f8ecbe73, five phases) and lost 9% to 20%. The second ran scale 1 and lost 1% to 6%, and then [a run with half of the writes](#with-a-third-of-the-primary-stolen) in which it lost 30% to 49%. A repetition of that was stopped in `steady`, at 31%. The third lost 3% to 12%.

| One second of the sale, in `backlog` | Limit | Measured | Ratio |
|---|---|---|---|
| Time of the primary's machine, without its steal time | 0.46 s | 0.87 s: saturated, at 25,100 updates while it catches up | 1.9 |
| Reads later than 10 ms, with half of the writes | 9.3% and 14%: the echo's 24% and 36%, for 39% remote keys | 11.9% | 0.8 to 1.3 |
| Reads later than 50 ms | 0.9% and 2.4% | 0.7% | 0.3 to 0.8 |

The echo ran before and after the other runs. With all 400,000 keys remote it had 62% and 49% within 10 ms, and 93% and 87% within 50. Plain PostgreSQL had 99.97% of writes on time in `sale`, and 94.4% in `backlog`, when its steal time was highest.

At scale 1 the primary applies 22,600 to 25,100 of the 24,300 updates a second between checkpoints, and 17,800 to 20,700 after one. It has no capacity left to catch up, so most writes are late:

| Phase | Reads within 10 / 50 ms, % | Failed, % | Median and p99, ms | On time at the median, 90% and last machine, % | Their lateness p99, ms | Writes within 100 ms, % | Visibility p99, ms |
|---|---|---|---|---|---|---|---|
| `steady` | 77.3 / 94.60 | 0.5 | 1.4, 379 | 78, 51, 35 | 6.2, 65, 212 | 97.5 | 1,540 |
| `sale` | 73.6 / 91.03 | 0.2 | 2.0, 408 | 77, 49, 42 | 4.4, 37, 75 | 5.3 | 1,028 |
| `hot_keys` | 85.6 / 95.56 | 0.2 | 0.7, 224 | 92, 64, 48 | 3.4, 37, 78 | 0.2 | 897 |
| `backlog` | 81.8 / 95.31 | 0.1 | 1.5, 186 | 90, 55, 48 | 5.7, 31, 55 | 47.9 | 473 |
| `replica_lag` | 63.3 / 82.44 | 1.6 | 3.4, 786 | 61, 43, 40 | 6.6, 30, 63 | 2.8 | 1,090 |
| `cache_restart` | 61.0 / 83.54 | 1.6 | 3.6, 815 | 55, 46, 44 | 8.2, 24, 29 | 0.0 | 1,393 |
| `all_failures` | 58.9 / 83.08 | 2.4 | 4.1, 565 | 54, 46, 45 | 10, 25, 35 | 0.0 | 1,368 |
| `zone_degraded` | 75.8 / 95.85 | 0.0 | 1.4, 108 | 81, 57, 54 | 5.4, 17, 40 | 0.6 | 285 |
| `zone_loss` | 77.1 / 96.20 | 0.0 | 1.2, 117 | 80, 60, 50 | 5.9, 25, 133 | 43.3 | 260 |
| `zone_return` | 77.9 / 91.10 | 3.2 | 1.4, 2,458 | 85, 45, 0 | 6.8, 705, 6,652 | 80.6 | 688 |
| `recovery` | 78.8 / 89.65 | 3.4 | 1.6, 532 | 88, 51, 5 | 4.6, 46, 1,073 | 49.4 | 293 |

With half of the rows and writes (`--scale 0.5 --read-scale 2`), no read failed in the first nine phases:

| Phase | Reads within 10 / 50 ms, % | Failed, % | Median and p99, ms | On time at the median, 90% and last machine, % | Their lateness p99, ms | Writes within 100 ms, % | Visibility p99, ms |
|---|---|---|---|---|---|---|---|
| `steady` | 85.6 / 97.94 | 0.0 | 1.0, 123 | 92, 62, 50 | 3.4, 15, 40 | 99.0 | 146 |
| `sale` | 86.1 / 98.19 | 0.0 | 1.0, 118 | 94, 61, 52 | 2.7, 15, 42 | 99.0 | 210 |
| `hot_keys` | 91.9 / 98.72 | 0.0 | 0.6, 62 | 96, 78, 62 | 3.1, 21, 39 | 98.1 | 177 |
| `backlog` | 88.1 / 99.30 | 0.0 | 0.9, 44 | 94, 67, 61 | 3.6, 13, 16 | 99.3 | 157 |
| `replica_lag` | 87.0 / 99.10 | 0.0 | 0.9, 48 | 95, 62, 61 | 3.1, 14, 25 | 98.5 | 128 |
| `cache_restart` | 86.8 / 98.81 | 0.0 | 0.9, 54 | 93, 63, 58 | 3.5, 14, 21 | 98.8 | 142 |
| `all_failures` | 88.1 / 98.99 | 0.0 | 0.8, 50 | 93, 61, 59 | 3.2, 11, 28 | 97.8 | 167 |
| `zone_degraded` | 89.8 / 99.72 | 0.0 | 0.7, 34 | 94, 74, 62 | 2.7, 7.8, 11 | 99.7 | 178 |
| `zone_loss` | 93.0 / 99.97 | 0.0 | 0.7, 22 | 94, 89, 87 | 3.0, 5.2, 7.7 | 99.6 | 137 |
| `zone_return` | 85.9 / 95.55 | 2.6 | 0.9, 1,556 | 92, 62, 3 | 3.9, 121, 6,783 | 92.3 | 171 |
| `recovery` | 87.5 / 96.02 | 1.9 | 0.8, 324 | 95, 66, 20 | 3.2, 81, 143 | 81.6 | 254 |

| Role, in `backlog` | Computing | Sending | The runner | Disk wait | Steal | Idle | Run queue |
|---|---|---|---|---|---|---|---|
| Primary, plain PostgreSQL, scale 1 | 29 | 16 | 2 | 1 | 20 | 33 | 4.4 |
| Primary, scale 1 | 71 | 14 | 2 | 0 | 1 | 11 | 7.2 |
| Primary, half of the writes | 47 | 18 | 2 | 1 | 5 | 28 | 1.5 |
| Standbys, the same run | 27 | 13 | 1 | 1 | 7 | 50 | 0.4 |
| Relays | 7 | 15 | 2 | 0 | 22 | 54 | 1.0 |
| Cache nodes | 11 | 23 | 1 | 0 | 16 | 49 | 0.7 |
| Load machines | 27 | 21 | 1 | 0 | 15 | 35 | 1.7 |

The last machines had up to 46% steal time, with a correlation of -0.70. The very last had little, but was 81% to 94% busy with the same reads for which others needed half of their time. Machines under 5% had 92% to 98% on time, and 86% in `zone_return`. None of the three complete runs had a violation, in 118 to 121 million answers each.

### Why reads fail

Thousands of keys at scale 1. A refusal by the primary reaches all readers of its lease, and starts a backoff, so it fails more keys than it names.

| Phases | Failed keys | Refused at a client's own limit | Refused by the primary's origin |
|---|---|---|---|
| `steady` to `backlog` | 74 | 69 | 0 |
| `replica_lag` to `all_failures` | 616 | 33 | 261 |
| `zone_degraded`, `zone_loss` | 2 | 2 | 0 |
| `zone_return`, `recovery` | 407 | 344 | 0 |

By the machines' error counts, nearly all of the clients' own refusals were on the one saturated load machine, where the compilers ran on a core throughout and three event loops on average waited for one.

**The 32% in `hot_keys` of the second measurement** did not recur: 0.2% failed. That run's counters explain it, and the earlier reading that no origin had refused was wrong. 96% of the failures fell in the phase's first 13 s:

1. The saturated primary's origin missed its probes, and the fallback origin took over as the phase began.
2. The relays changed their primary 346 times and fell up to 12 s behind. Cache nodes could prove no freshness for up to 9 s, so 833,000 reads bypassed them.
3. The standbys were up to 8 s behind with the WAL, so they could not serve those reads.
4. The primary's origin refused 450,000 reads, and the clients' backoff 970,000 more. The limiter was active too; its share was not counted.

### With a third of the primary stolen

This run with half of the writes saturated the primary at 10,000 of 12,200 updates a second, and no phase from `sale` on had 1% of writes on time. Reads had 48% to 69% within 10 ms and 72% to 91% within 50. In `backlog` 12.8% failed, by steps 2 to 4 above without a takeover: the relays were throttled, 593,000 reads bypassed the caches, and the standbys were up to 25 s behind. In the other phases 0.1% to 4.5% failed.

## What stands in the way

- **The primary's processors.** At scale 1 its backends need 5.0 cores against 2.3 with plain PostgreSQL, and the machine 7.0 of 8 against 3.6. In `backlog`, 90 writers waited for `WALWrite`, 48 for a row and 37 for `BufferContent`, against 32, 4 and 0. The runner's version query was about a fifth of the backends' time when it was last profiled. While the standbys lag, the saturated primary cannot serve their misses, and 1.6% to 2.4% of reads fail. They lag by the injected 8 s, and by up to 48 s after a checkpoint's burst of WAL. A primary of 16 cores should avoid both; none was available.
- **The machines.** Their echo misses both read targets, and the reads are within 1.3 times of it, so only more local hits or fewer packets would help. The cache nodes spend twice as long sending as computing.
- **Cold clients.** When a zone returns, four clients start on each machine of 4 cores and get their full load at once. Their compilers take 1.2 to 1.5 cores for over 30 s. The slowest machine then has 3% of its reads on time, and 2.6% of all reads fail. A load balancer that raises a new client's share gradually should avoid that; the runner has none.

## One machine (d5a8ac6f)

`marketplace.json --database postgres --set tls=true --scale 0.5 --cache-count 12 --client-count 12` on a 32-vCPU AMD EPYC VM, with all phases. The tables have the two quiet runs of three. The other lost up to 17% of a phase to steal time, and had 86.3% to 98.6% of reads on time. No run had a violation.

| In `sale` | Limit | Measured | Ratio |
|---|---|---|---|
| CPU time per second, all processes | About 6 s, [computed](main-job-profile.md#the-profile-of-fe91e712) | 20.0, 21.2 s | 3.4 |
| The same, against an echo with the same SQL writes and every key remote | 20.1 s, one run | | 1.0 |
| Median read | The echo's 1.0 ms | 0.5 ms | 0.5 |
| p99 | The echo's 6.7 ms | 5.9, 4.6 ms | 0.8 |

| | `sale` | `all_failures` | `zone_loss` | `zone_return` |
|---|---|---|---|---|
| Reads on time, % | 99.915, 99.987 | 99.937, 99.909 | 99.971, 99.989 | 97.73, 98.07 |
| Median, ms | 0.5 | 0.5 | 0.5 | 0.6 |
| p99, ms | 5.9, 4.6 | 5.3, 5.6 | 5.1, 5.1 | 17.9, 15.7 |
| Computing in user space, cores | 12.3, 12.6 | 12.1, 12.6 | 9.4, 9.4 | 18.1, 17.8 |
| In the kernel: sending, wake-ups and interrupts | 5.1, 5.4 | 4.5, 4.7 | 3.7, 3.7 | 6.3, 6.3 |
| Waiting for the disk | 0.0 | 0.0 | 0.0 | 0.0 |
| Idle | 10.7, 8.9 | 9.5, 8.9 | 13.9, 13.9 | 5.0, 5.1 |
| Runnable threads, running or waiting for a core | 39, 35 | 33, 34 | 24, 24 | 56, 54 |

The last five rows are from `/proc/stat` and `/proc/loadavg`. The former samples at timer ticks, and its rows add up to only 26 to 29 of the 32 cores. In the sale, clients with their generators took 7.0 cores, standbys with their origins 5.1, the primary with its origin 4.6, cache nodes 3.5 and relays 0.4.

Slow reads wait for a core, and not for the disk or the protocol: the generators' own lateness is 2.6 to 3.5 ms at p99 in the sale, and 6.6 to 7.3 ms while the zone returns. There, about 30 threads wait on average, because [eleven JVMs and two servers start](zone-return.md) on the same cores.

**Database reads are 2.6 times the release's**, 68 per 1,000 keys against 26, and the target is twice. About five sixths of them are batched refreshes, which each cost about a quarter of a miss.

## Fourth measurement (7d04918b)

59 new machines in the third measurement's layout. Every run has [the cheaper checker](deferred-versions.md), also those of ea6ee852. "Weight" means that the primary's origin had its autogroup at nice -10, as in the third measurement. Every figure is a single run.

**The primary's machine changed its speed between runs.** The same `steady` phase took its backends 2.4 to 4.6 cores, mostly without steal time. Only runs with a similar figure can be compared.

| Run, in order | Weight | Backends' cores in `steady` | Failed reads, %: `sale`, worst phase | Reads within 10 ms, worst phase | Writes within 100 ms: `sale`, worst phase |
|---|---|---|---|---|---|
| dec09b84, before [the fixes for saturation](saturated-primary.md) | No | 2.4 | 19.0, 93.7 | 2.8 | 40.1, 2.2 |
| ea6ee852 | No | 2.5 | 3.0, 44.0 | 29.6 | 53.1, 0.2 |
| `--system none` | | 1.1 | | | 100.0, 100.0 |
| **7d04918b** | Yes | 2.4 | 0.00, 0.66 | 82.5 | 15.6, 0.0 |
| ea6ee852 | Yes | 4.6 | 1.0, 78.6 | 13.9 | 0.0, 0.0 |
| 7d04918b | No | 3.3 | 9.2, 31.2 | 31.8 | 0.5, 0.0 |
| `--system echo`, up to `sale` | No | 2.0 | 0.00 | 38.5 | 95.4 |
| ea6ee852, the phases before `zone_loss` | Yes | 3.1 | 0.10, 41.4 | 30.4 | 2.3, 0.0 |

So no pair has both the same weight and the same speed, and the fall in failed reads is the code's and the weight's together. Without the weight, 7d04918b failed fewer reads in its worst phase than ea6ee852 did, on a slower primary, and more in `sale`. The first row shows that the bug fixes had made a saturated primary much worse, which no run on one machine had shown.

The first six runs had no violation, in 62 to 121 million answers each. The last is invalid from `zone_loss` on, and reported 15 answers of ea6ee852 whose bytes belonged to another version. Twelve clients of the lost zone had exited, because they learned too late that others would send their requests. All printed violations follow that, so writes were probably sent twice. The logs were not kept, so that is inferred.

| One second of the sale, in `backlog` | Limit | Measured | Ratio |
|---|---|---|---|
| Time of the primary's machine, without its steal time | 0.49 s | 0.79 s, and 0.81 for ea6ee852 | 1.6 |
| Its backends' cores | 2.0 | 4.2, and 4.4 for ea6ee852 | 2.1 |
| Reads later than 10 ms, in `sale` | 24%: the echo's 61%, for 39% remote keys | 11.4% | 0.5 |

| Phase | Reads within 10 / 50 ms, % | Failed, % | Median and p99, ms | On time at the median, 90% and last machine, % | Writes within 100 ms, % | Visibility p99, ms | Primary's busy cores |
|---|---|---|---|---|---|---|---|
| `steady` | 93.4 / 99.83 | 0.00 | 0.7, 29 | 98, 72, 61 | 99.9 | 116 | 4.6 |
| `sale` | 88.6 / 96.92 | 0.00 | 1.1, 154 | 92, 75, 57 | 15.6 | 242 | 7.0 |
| `hot_keys` | 91.8 / 97.84 | 0.00 | 0.6, 96 | 94, 79, 68 | 1.8 | 244 | 7.1 |
| `backlog` | 92.3 / 99.45 | 0.00 | 0.7, 38 | 97, 67, 60 | 85.3 | 184 | 6.3 |
| `replica_lag` | 89.4 / 97.60 | 0.02 | 0.8, 135 | 94, 65, 59 | 71.2 | 183 | 6.7 |
| `cache_restart` | 91.1 / 99.41 | 0.00 | 0.7, 37 | 95, 78, 62 | 64.2 | 148 | 6.3 |
| `all_failures` | 84.0 / 92.68 | 0.66 | 1.3, 342 | 88, 72, 59 | 0.0 | 506 | 6.9 |
| `zone_degraded` | 89.5 / 97.34 | 0.13 | 0.7, 142 | 92, 75, 66 | 44.6 | 229 | 6.6 |
| `zone_loss` | 88.4 / 98.94 | 0.00 | 0.9, 52 | 94, 67, 50 | 96.2 | 144 | 6.1 |
| `zone_return` | 82.5 / 95.12 | 0.19 | 1.1, 241 | 94, 52, 46 | 65.1 | 457 | 6.5 |
| `recovery` | 87.6 / 98.29 | 0.01 | 0.7, 77 | 93, 64, 59 | 0.0 | 260 | 7.0 |

Plain PostgreSQL's machine had 3.8 to 4.3 busy cores in the phases from `sale` on. With fencecache, 60% of the writes timed out in `all_failures`, and 81% in `recovery`.

Percent of each role's core time in `backlog`, from `/proc` once a second. Sending is every process that is not ours or PostgreSQL's, which is mostly the tunnel. The two sources differ by up to 8 points.

| Role | Computing | Sending | The runner | Disk wait | Steal | Idle | Runnable threads |
|---|---|---|---|---|---|---|---|
| Primary, plain PostgreSQL | 28 | 23 | 1 | 1 | 1 | 47 | 9 |
| Primary | 61 | 18 | 1 | 0 | 0 | 19 | 29 |
| Standbys | 32 | 15 | 1 | 1 | 1 | 51 | 5 |
| Relays | 8 | 19 | 2 | 0 | 4 | 68 | 2 |
| Cache nodes | 13 | 30 | 1 | 0 | 7 | 51 | 5 |
| Load machines | 31 | 29 | 2 | 0 | 6 | 35 | 8 |

- **Writers wait for each other.** In `backlog`, 45 waited for `WALWrite`, 17 for `BufferContent` and 14 for a row, against 6, 0 and 0 with plain PostgreSQL. In `sale` those were 84, 62 and 41.
- **The last machines had the most steal time**, 21% to 45%, with a correlation of -0.90 to -0.99 until `zone_loss`. In `zone_return` the last one was 93% busy with its cold clients, whose schedule was 860 ms late at p99.
- **While the standbys lagged**, the cache nodes deferred 13,000 to 16,000 refreshes a second, and the primary read 11,000 keys a second.

### Each change by itself

| Change | Its own gain |
|---|---|
| [The checker's versions](deferred-versions.md), which are the runner's cost | 2,030 to 430 million instructions a second, and 0.5 cores of the primary at scale 0.5 |
| [Shared batches for the runner's audits](saturated-primary.md#the-stream) | A relay's highest lag fell from 5.6 s to 1.4 and 1.7 on two saturated cores. Users without audits gain nothing. |
| [A shorter row trigger](postgres-statement-triggers.md) | 2,400 to 2,240 million |
| [Larger chunks in the cleanup](postgres-cleanup-cost.md#larger-chunks) | 1,620 to 1,370 million |
| [Fewer rounds](postgres-cleanup-cost.md#fewer-rounds) | 1,130 to 560 million, computed. A saturated primary gains nothing. |
| [A leaner read, and kept settings](postgres-read-cost.md) | 724 to 539 thousand instructions for one key |
| [Merged misses](postgres-read-cost.md) | 17% to 35% of the backends' time for misses, for 0.5 to 0.7 ms more at the median |
| [Deferred refreshes](refreshes.md) | 54 to 32 keys at the primary per 1,000 read, while standbys lag |
| [Four unread refreshes](refreshes.md) | 10.8 to 7.7 misses per 1,000 keys after 75 s of the sale |
| [The warm-up of a starved client](cold-clients.md) | Fewer failed reads in a driver of our own, and no measurable gain in `zone_return` |
| [Timers and zone filters](steady-cpu.md) | Up to 3% of a client's event loop, and 8 ms a second per cache node |

Built and reverted: a statement trigger, refreshing only after two hits, first fills that share packets, and a longer backlog in the client. Their entries name the commits.

### Layouts that were not tuned

`--scale 0.1` on 24 vCPUs, while other work used the machine's other 8. Two alternating runs each. The first three have 80 nodes and the built-in store, and the last has 16 nodes on PostgreSQL. No read failed, and none broke a promise.

| Phase | On time, %: ea6ee852 | 7d04918b | Cores: ea6ee852 | 7d04918b |
|---|---|---|---|---|
| `rolling_restart` | 99.79, 99.84 | 99.88, 99.77 | 15.9, 15.8 | 15.9, 16.1 |
| `flat_popularity`: `lag_and_restart` | 99.08, 98.73 | **98.36, 98.45** | 13.1, 13.0 | 13.7, 13.1 |
| `small_memory`: `backlog_and_restart` | 98.48, 98.28 | 98.61, 98.66 | 11.1, 13.0 | 11.9, 12.1 |
| `catalog_sale`: `sale` | 99.97, 99.99 | **99.88, 99.84** | 12.6, 13.4 | 13.7, 13.6 |

The bold figures are worse in both runs. Neither cause was found. In the first, the late reads fall in the two seconds in which the killed nodes start. In the second, [edit keys](postgres-edit-keys.md) and merged misses are the suspects.

### One machine

The command of [the earlier runs](#one-machine-d5a8ac6f), three times each and alternately. The manual has [every phase](../docs/benchmarks.md#the-marketplace-on-one-machine). The first run of ea6ee852 lost up to 10% to steal time.

| | ea6ee852 | 7d04918b |
|---|---|---|
| Cores in `sale` | 22.9, 20.1, 19.7 | 20.8, 20.5, 19.8 |
| Of those, the primary with its origin | 4.38, 4.22, 4.11 | 4.14, 4.12, 4.04 |
| The standbys with theirs | 7.44, 5.17, 5.02 | 5.31, 5.21, 5.03 |
| Clients with their generators | 7.04, 6.82, 6.71 | 7.26, 7.13, 6.86 |
| Cache nodes | 3.58, 3.52, 3.46 | 3.73, 3.62, 3.54 |
| Cores in `zone_loss` | 16.8, 15.7, 15.6 | 17.2, 14.5, 14.5 |
| Reads on time in `zone_return`, % | 89.7, 98.5, 98.2 | 95.6, 98.8, 97.8 |
| Writers' reads of their own edit on time in `sale`, % | 59.2, 99.8, 99.6 | **98.4, 98.8, 99.2** |
| p99 of writes in `sale`, ms | 68, 24, 25 | **33, 31, 30** |

**The product's changes gained nothing measurable in `sale`.** The whole run took 2% less CPU time. The bold figures are worse: writes include a probe, which the limit on rounds delays, and a writer's read waits for other misses.

One run each on a faster machine confirmed both. With a merge window of 1 ms instead of 3, that read's p99 was 5.2 ms instead of 6.8, as before the change (5.0), and the primary took 3.45 cores instead of 3.44. So at scale 0.5 the window only costs. It stays at 3 ms because it saved 0.17 cores at scale 1's rate of misses, where the primary is the limit. Rounds fell from 310 a second to 244, and the p99 of writes rose from 15 ms to 21.

### Targets

| Measure | ea6ee852 | Now | Target | |
|---|---|---|---|---|
| The product's write instructions per second of the sale, millions | 4,960; [3,730 was an undercount](postgres-cleanup-cost.md) | 4,700 counted, or 4,120 at the limit on rounds | 2,300 | Missed |
| Scale 1: the primary's CPU against plain PostgreSQL, in `backlog` | 1.9, or 1.65 with the cheaper checker | 1.60 | 1.4 | Missed |
| There, writes within 100 ms, worst phase | 0% | 0% | 99% | Missed |
| There, failed reads, worst phase | 3.4% on other machines | 0.66% | 0.1% | Missed |
| Database reads per 1,000 keys in `sale` | 68 | 68 | 35 | Missed |
| One machine: cores in `sale` | 20.1 with the cheaper checker | 20.5 | 15 | Missed |
| There, reads on time in the worst phase | 89.7% to 98.5% | 95.6% to 98.8% | 99.9% | Missed |

### What still stands in the way

- **A row trigger.** It is over half of the write instructions, and [a statement trigger can silently miss writes](postgres-statement-triggers.md) on every release that we tried. The backends need twice plain PostgreSQL's CPU, so 8 cores have no reserve after a checkpoint. Our tables write only [9% of the full-page images](postgres-cleanup-cost.md#wal).
- **Most written rows are read.** Even an ideal policy needs [47 database reads per 1,000 keys](refreshes.md#the-floor-is-47-and-not-35), and about 7 more for writers' own reads and absent keys. The 26 of 2121c4d only postponed misses.
- **Packets.** About half of each event loop's time [follows read packets](steady-cpu.md), and only a longer delay would merge more.
- **Starting JVMs.** [Nine compiler and memory options](zone-return.md) saved no CPU time. A returning client's compilers take half of its process's time.

## What the fixes at the limits cost: f168e279

Read windows, unique keys, terms and the loader of large batches, against 9858fe30. The command is that of [the runs on one machine](#one-machine-d5a8ac6f), three times each and alternately. The first run of 9858fe30 had a contended host. No run had a violation or a lost write.

| | 9858fe30 | f168e279 |
|---|---|---|
| Reads on time in `sale`, % | 96.9, 99.956, 99.963 | 99.914, 99.969, 99.973 |
| In `zone_return`, the worst phase of the quiet runs | 98.5, 98.4, 97.8 | 98.0, 98.2, 98.8 |
| Failed reads of 60 million, all in `zone_return` | 0, 485, 5,415 | 4,913, 275, 0 |
| Cores in `sale` | 21.9, 19.9, 20.6 | 21.1, 20.4, 21.4 |
| Of those, cache nodes | 3.51, 3.55, 3.68 | **3.84**, 3.66, **3.83** |
| Clients with their generators | 6.80, 6.90, 7.22 | **7.37**, 7.14, **7.50** |
| Writers' reads of their own edit on time in `sale`, % | 65.4, 98.2, 98.2 | 97.1, 99.1, 98.6 |
| p99 of writes in `sale`, ms | 64, 32, 33 | 35, 31, 33 |

The score is unchanged. Cache nodes and clients use 4% to 8% more CPU, which agrees with the 0.2 µs that [a read window](load-shedding.md) adds to each side of a remote hit. Writers' own reads were 0.4 to 0.8 points less often on time in four other phases. No change was measured alone here.
