# A cache much smaller than its table

## Problem

In `small_memory.json` over a quarter of the remote reads miss. Every fill went to two nodes, so half of the memory held second copies of cold rows, and written rows were stored whether or not anyone read them. A miss cost a client up to six packets: the read, the lease, two for the database, and two fills.

All figures come from playing the workload against the production state machines in simulated time, with a driver that is not in the repository. One-way delays are log-normal (median 0.8 ms, sigma 0.9), and processing is free. A packet is what one process sends to another in one instant; both directions count. Each figure is one run.

## Options

| Option | Result |
|---|---|
| A switch to one copy once a node evicts | Not built. A cache with room for 1.9 copies would lose all second copies, and the old ones would stay until the main ring turned. |
| Spare entries: a value that no reader requested from this node is stored only in memory that requested values do not need | Chosen. It covers second copies and written values, and degrades gradually. |
| The node reads the database itself | Not built. It would halve a client's packets per miss, but not the total, and clients would mistake the database's latency for the node's and avoid it. |
| No fill until a key's second miss | Not built. A deferred fill saves the same packet and keeps the probation ring's hits. |

A full node marks the first lease of a key without a recent write as deferrable. No reader waits on it, so its fill can travel with the client's next read. A burst of readers then costs two database reads.

## Each change

`steady` at scale 0.04, with 16 nodes and 4 clients:

| Version | Database reads per 1,000 keys | Client packets per key | Late at 10 ms |
|---|---|---|---|
| 31cc311 | 159.5 | 1.21 | 1.12% |
| b4d96b8 | 159.9 | 1.19 | 1.12% |
| + spare entries and deferred fills (3753702) | 135.9 | 1.00 | 0.93% |
| + unused leases are released (e885530) | 127.2 | 0.99 | 0.98% |
| b4d96b8 with `copy_count` 1, as a bound | 119.0 | 1.07 | 1.06% |

Wrong guess: that spare entries alone would reach that bound. A hedge now misses at the second rank, and its lease was filled even if the first rank had answered meanwhile.

With the flash sale's memory, which holds just under two copies, `sale` went from 5.2 to 4.2 database reads per 1,000 keys, because first copies are no longer evicted.

## Full scale

80 nodes and 100 clients, 31cc311 and 5b6e277:

| Phase | Database reads per 1,000 keys | Client packets per key | Local keys | Late at 10 ms |
|---|---|---|---|---|
| `steady` | 136, 109 | 1.74, 1.25 | 50.8%, 52.3% | 0.97%, 0.81% |
| `crawler` | 194, 161 | 1.97, 1.44 | 46.7%, 47.7% | 1.34%, 1.14% |
| `drifting_hot_set` | 131, 105 | 1.86, 1.49 | 40.8%, 40.2% | 0.98%, 0.84% |
| `backlog_and_restart` | 146, 126 | 2.20, 1.41 | 26.1%, 51.5% | 1.20%, 1.48% |
| `recovery` | 144, 125 | 1.90, 1.31 | 40.7%, 51.9% | 1.02%, 0.89% |

`backlog_and_restart` was worse because replies waited behind [feed frames](feed-at-scale.md#frames-to-several-clients). With those sent apart (163aba7), 1.01% of its reads were late.

The target of a third as many late reads is missed in this model, where a read is late because a miss takes two round trips. Real machines are also late from the cost of packets, which the model omits. The CPU time of a single miss was not reduced.

The feed gains nothing while the hot set moves every 3 s, probably because its counts have a half-life of 36 s.

## Cost

A full node that fails or restarts loses its cold rows, which no other node has.
