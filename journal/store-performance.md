# The store's CPU, memory and disk

Nine copies of a 4 GB table must share one machine with 80 cache nodes at 25,000 writes/s. Figures are
from `fencecache bench store` on a 32-vCPU AMD EPYC VM whose cores and disk other jobs saturated (load
average 50 to 240). They are single runs. CPU per write was fairly stable; latency was not.

A row is one byte array, in one hash table per slot. A resize or a snapshot's copy-on-write touches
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

**Not reached:** a steady 50,000 writes/s with all three logs on one shared disk. The leader's event loop
ran half of the time, and the three logs alone write 180 MB/s. The runs do not separate the disk from
the competition for cores.

**Restart time** grows with the log, which is read three times: by our verification, when Ratis builds
its index, and during replay, which starts only once a leader reports the commit index. A member caught
up in 5 s with 0.4 GB on disk, and in 40 and 85 s with 4 to 6.5 GB.
