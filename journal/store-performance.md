# The store's CPU, memory and disk

Nine copies of a 4 GB table must share one machine with 80 cache nodes at 25,000 writes/s. Figures are
from `fencecache bench store` on a 32-vCPU AMD EPYC VM whose cores and disk other jobs saturated (load
average 50 to 240). They are single runs. CPU per write was fairly stable; latency was not.

A row was first one byte array, in one hash table per slot. A resize or a snapshot's copy-on-write touches
1/4,096 of the rows. An overwrite of equal length reuses the array unless a snapshot is open. Outbox
records and request ids are packed in chunks. Replicas follow the followers, off the leader's event loop.

| Change | Before | After | Kept |
|---|---|---|---|
| Steer ZGC's soft maximum to the data (345 MB table) | A replica grew to its 2 GiB maximum | Level at 1.5 GB with a 4 GiB maximum | Yes |
| A fixed 1.2 GiB heap instead | | Up to 30% of a core per member in old collections | No |
| Replicas' backlog in reused pages, and a smaller log cache | Leader 39 to 55 µs/write, a major collection every 2 to 5 s, 2.2 GB | 38 to 49 µs, 1.8 GB | Yes |
| Delete segments and snapshots gradually, off the syncing thread | p99.9 of 180 to 330 ms in most intervals with a purge | 41 to 91 ms in three such intervals on reserved cores; 87 ms and 2.2 s on shared ones | Yes |
| Group commit window of 5, 10 or 20 ms, side by side at 8,000 writes/s | Members 174 µs/write | 152 and 128 µs | 10 ms: 20 ms added 6 ms to the median |
| Snapshot after 2 GiB of log instead of 512 MiB, 50,000 writes/s offered | 43,000 to 48,000/s, median 200 to 640 ms | 48,000 to 50,000/s and 36 to 50 ms for 30 s, then 37,000 to 40,000/s | Yes |
| Evict the log from the page cache with `posix_fadvise` | 6% of a core in the kernel on the log thread | The same | No |
| Prefetch an entry's rows before applying it (microbenchmark) | 2.7 µs/write | 2.2 µs | No: 4% of the total |

**Wrong guesses.** The 15% of a core that the log thread first spent in the kernel looked like page
cache growth, but it went away in later runs with or without eviction. A profile at 2,500 writes/s was
expected to show a hot spot, because the group used 1.3 cores. It is flat: 40% is the kernel, mostly
thread wake-ups, and the rest is spread thinly. The cost is per entry, and only fewer entries or fewer
hand-offs between the threads of Ratis would lower it.

**Not reached at first:** a steady 50,000 writes/s with all three logs on one shared disk. The leader's event loop
ran half of the time, and the three logs alone write 180 MB/s. The runs do not separate the disk from
the competition for cores.

**Restart time** grew with the log, which was read three times: by our verification, when Ratis builds
its index, and during replay, which starts only once a leader reports the commit index. A member caught
up in 5 s with 0.4 GB on disk, and in 40 and 85 s with 4 to 6.5 GB.

At that point 25,000 writes/s cost 115 to 175 µs each over nine processes, and 3 million rows loaded in 72 s.

## On eight reserved cores

These runs had their cores to themselves, but shared the disk and the memory bus. They are single runs unless stated.

**Rows in pages.** In the full flash sale, marking nine tables of 3 million arrays took 1.0 to 1.4 cores. Rows now
lie in 64 KB arrays, by size class. A freed cell takes the last row of its class, so nothing fragments. Old
collections then took 0.01 to 0.08 cores per process at 1.5 million rows, and 0.2 s each at 12 million. The pages
stay in the heap, so `store_heap` still bounds them and a discarded table needs no explicit release. The price: a snapshot
is read on the event loop, and copies each unread row before it changes.

**Prefetching**, rejected above on a microbenchmark, pays in the real processes, where row lookups were a third of a
replica's profile. In two alternated pairs at 50,000 writes/s, six replicas took 18.7 to 21.9 µs per write without it
and 16.0 to 18.4 with it. The members' gain was within the noise. The first pair refused up to 37% of the writes
in some intervals, with stalls of 1.3 s, just as other jobs started on the same disk.

**What remains** is flat. A follower at 25,000 writes/s, during a snapshot: snapshot 21%, log thread 15% (a third of
it the CRC that Ratis computes in Java), applying 14%, collector 9 to 23%, compiler 10%. The leader also spends 18%
on waking for and reading single requests, and 8% on hashing and signing. Not tried: pacing the leader's polls,
and announcing the commit index only with the next entry, which would delay the replicas.

**Restart.** The member's own replay runs beside the pass in which Ratis builds its index, and the heap target now counts
a state that is still loading. A member caught up under 25,000 writes/s in 13 s with 3 million rows (4.0 GB on disk),
and in 16 s with 12 million rows of 250 bytes.

**Disk.** A fixed 2 GiB of log between snapshots suited 50,000 writes/s, but a 32 MiB table at 1 MB/s would grow for half
an hour. The default is now 30 s of writes, which is about the same at the high rate.

## Slow links and disks

On separate machines the group only just replicated 25,000 writes/s. The appender waited for each reply, so transfer and
sync times added up: 60 MB/s of link per follower and 60 to 170 MB/s of disk give 30 to 44 MB/s, for a load of 30.

The emulation ran `bench store --rows 400000 --replicas 2 --fault restart` in a network namespace. All requests to members shared
125 MB/s, and a preloaded library made each process's syncs take 0.5 ms plus their bytes at 90 MB/s. It had no network delay.

| 25,000 writes/s | One call at a time | Three calls in flight, and paced background work (two runs) |
|---|---|---|
| Median before the kill | 32 ms | 22, 26 ms |
| Refused at the failover | 13,448 | 0, 0 |
| Median while the old leader catches up | 54 to 65 ms | 27 to 42 ms |
| Worst interval's p99 meanwhile | 107 ms | 246, 155 ms |
| Other intervals' p99 | 85 to 89 ms | 47 to 76 ms |
| Catch-up | 35 s | 25, 25 s |

The changes were measured together with the row pages, so their separate gains are unknown. The worst intervals had both
a snapshot and the catch-up; their cause was not found.

**Replica copies** restarted during a bulk load because entries got only every second request, and were buffered until the copy
ended. Entries now go first and are applied to the partial table, where a row that is present wins over the snapshot's.

**Wrong guess:** that the emulation stood for the real links. On separate machines, `5087d2e` refused 640,000 writes of the
flash sale, against 174,000 before, with a median of 200 to 290 ms. One link carried only 43 MB/s, so its follower lagged and
stopped serving replicas. The other then fed both tree roots, and each child whose parent was 300 ms behind, while
every commit needed it. The replicas now form one tree, leave a parent much later, and have a backlog of up to 512 MiB. Up to eight
entries are in flight.
In the next run, the median write took 24 to 34 ms in the phases at 25,000 writes/s, and 94.3% of the writes of
`all_failures` took at most 100 ms. These changes were measured together, and the links differ from run to run.

## Other runs at 50,000 writes/s

| Run | After the first interval |
|---|---|
| `d297fef`, eight reserved cores | None refused; 57 to 71 µs per write; p99.9 of 30 to 40 ms |
| `2383799`, at a lower priority on the cores of a random-fault run, load average 83 | 35,000 to 50,000/s |

**Wrong guess:** that purging the log on a file system mounted with `discard` stalls commits. A loop of synced 300 KB writes
took at most 7 to 11 ms during a purge at our pace, and 7 to 13 ms without one.

## Cold code

At 50,000 writes/s from a cold start, the optimizing compiler was still a third of the members' CPU after 15 s. The suspect was
per-entry code of Ratis, queued ahead of the per-write code. Single runs, first interval (5 s, then 3 s):

| Options | p50, ms | Slowest, ms |
|---|---|---|
| Thresholds at 0.3 | 245 | 445 |
| + less inlining | 84 | 208 |
| + thresholds that only per-write code reaches soon (kept) | 34 | 105 |

A follower never runs the leader's code, so a new leader drained the failover's backlog cold. Once its store holds 64 MiB, a member
now commits 80,000 rows to a disposable store (`CommitWarmUp`). The slowest commit of a kill fell from 574 to 447 ms, in one pair
with 200,000 rows. With 3 million rows it was 849 ms, as before, and 1.6 s once clients spread their waiting commits to protect reads.
Detection alone takes 0.3 s. Since it gained nothing at full size, the warm-up was removed; 1614622 has it. store-failover.md has its replacement.

## Cost per entry

Splitting a group commit into entries of 240 KB (store-stalls.md) tripled the entries at 50,000 writes/s. In a profile, thread
hand-offs and calls were then about 20 of 79 µs per write. Appending a group at once, sending it in one call and letting the next
append carry the commit index brought that to 70 µs, and moved the median from 17 to 22 ms (one pair). Prefetching request ids took
their lookup from 0.8 to 0.3 µs per member.

Two alternated pairs against `710d94c`, in intervals of 8 s. A compilation shared the cores during the runs marked *.

| | Refused in the first interval | Its p50 and maximum, ms | CPU per write in the third, µs |
|---|---|---|---|
| Before | 0; 25,060* | 146, 349; 215, 728* | 84; 73 |
| After | 6,046*; 0 | 327, 629*; 35, 137 | 67; 68 |

The roofline stays far away. Per write, the leader's loop takes 11 µs (hashing and signing 3), each member's log thread 4 (page
cache, sync and the CRC that Ratis computes in Java), and each of the nine copies about 3 to receive and apply it.
Not tried: huge pages, which ZGC gets only where the host enables them for shared memory.

## On a busy host

The unchanged code now cost 98 to 105 µs per write at 50,000 writes/s. Variants therefore ran side by side on the same 8 cores, at 20,000
writes/s, in one pair each unless stated.

| Change | Before | After | Kept |
|---|---|---|---|
| Optimize per-entry code after 3,000 calls instead of 30,000 | Members 110 µs per write after 30 s; slowest cold commit 0.9 s | 94 µs; 1.5 s | At 7,500 calls |
| One array per entry and member: no serialization buffer, and no copy to apply it | Members 115 µs; with 690 KB values, 30 ms | 112 µs; 29 ms | No |
| One reply per group commit for replicas, with no copy from the backlog | Six replicas 36 to 39 µs | 35 to 36 µs | No |
| Netty's pooled allocator for replies over 1 MiB (successive runs) | 216 writes/s of 690 KB | 157, under a profiler | No |
| SipHash's state in local variables, under the store's compiler options (microbenchmark) | 1.7 µs per value | 0.7 µs | Yes |
| With that, encoding and hashing entries on the submitting thread (successive runs at 50,000 writes/s) | Leader's loop 75% busy | 63% | Yes |

**Wrong guess:** that copies dominate. Large values cost about 40 µs per KB on the members, and removing two copies from the leader and one from each
follower changed nothing measurable. The threads of Ratis and our calls to them take about 40% of the members' CPU, with a flat
profile; its metrics are 2%. What remains is a log and replication of our own.
