# Long commit stalls in partitions, disk stalls and CPU starvation

- **Found by:** earlier runs, in [partitions](../store-forwarding.md), [a disk stall](../store-raft.md) and [random faults](../random-faults.md).
- **Result:** no defect was found, and nothing was changed. Each run below had three member processes, default settings and four RESP writers of 1 KB values, on 32 AMD EPYC cores with a load average of 20 to 95. None ran at 25,000 writes/s or on separate machines.

| Fault | Runs | Longest time without a commit |
|---|---|---|
| nftables cuts off a member 1.5 s after the previous one has returned | 12 | 1.5 s once, and otherwise at most 0.55 s |
| The same, at the moment of the return | 36 | 0.2 to 2.5 s |
| `fsfreeze` of the leader's file system for 7 s | 14 | 1.1 to 1.4 s |
| All members share one core with 60 busy loops | 3 | 0.7 s, with no election |
| The same with 500 busy loops | 3 | 24 to 31 s; commits had resumed when the last loop ended |

In successive partitions no two members are connected until the returning one has reconnected, and it must then receive the entries that it has missed. With 500 busy loops, the members themselves hardly run. No majority can commit in either case, so callers get explicit errors.

A leader with a slow network is still not replaced. The manual promises a hand-over only for a leader that is silent, paused or slow to sync. A slow link delays or refuses calls, and cannot make an answer stale.
