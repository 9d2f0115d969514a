# Where the time goes

The main job is `marketplace.json` at scale 1 on PostgreSQL 15, with TLS, `fsync` and `full_page_writes`: 400,000 keys read and 25,000 rows written a second, in three zones. Every figure is a single run.

The machines are rented VMs, joined by a software tunnel with a round trip of 2 ms: a primary with its origin (8 cores, the largest available), six standbys (4), three relays (2), 80 cache nodes (2), and 25 load machines (4) with four clients each. Their processors differ by up to a factor of two, and their steal time changes from minute to minute.

## Questions

1. Does plain PostgreSQL hold the writes? (35 machines, `--system none`)
2. Which resource limits the whole job, and which machines are last? (115 machines, with `--system echo` as the floor)
3. Do reads survive a saturated primary once its stream is kept open, and are 24 larger cache nodes better than 80? (59 machines)
4. Is the rate per node at 256 nodes within 90% of that at 32? Does `growth.json` hold with few large nodes and clients? (401 and 144 machines; the answers are in [Runs on separate machines](many-machines.md#256-nodes-against-32))
5. What do the changes since the first measurement gain? (115 machines)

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
