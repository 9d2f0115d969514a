# Placing keys in zones

Without zones, 73% of the bytes crossed zones, and with 80 nodes a tenth of the keys had both copies in one zone. A full copy in each zone needs 4.5 times the table in memory, and the budget is 3.

Both designs below give each slot one node in every zone, and a client reads from its own zone's. They differ in where a miss goes.

| Design | A miss in the client's zone | Commit |
|---|---|---|
| Each zone caches what it reads | Goes to the zone's replica | cafa09a0 |
| **An owner for each key, and further copies by popularity** | Goes to the owner, and only its miss to the zone's replica | cc4ceb00 |

## Measurements

`marketplace.json` on PostgreSQL with 6 cache nodes, 6 clients and 3 replicas, at scale 0.02 for Zipf 0.99 and 0.01 for the others. The exponent applies to the reads. The figures are from 30 s of the phase `sale`, after 100 s of it, and from one run each on busy cores. The peak is from `replica_lag`.

| Zipf | Design | Database reads per 1,000 keys | Peak at the primary, as a share of its capacity | Bytes across zones between clients and cache nodes |
|---|---|---|---|---|
| 0.8 | No zones | 60 | 49% | |
| | Each zone | 153 | 80% | 0.4% |
| | Owner | 67 | 48% | 13.0% |
| 0.99 | No zones | 53 | 37% | |
| | Each zone | 116 | 54% | 1.1% |
| | Owner | 52 | 37% | 8.7% |
| 1.2 | No zones | 38 | 27% | |
| | Each zone | 76 | 49% | 0.4% |
| | Owner | 39 | 31% | 6.0% |

Nearly all misses follow a write, and not an eviction. Independent zones pay for each write up to three times, which is 2.0 to 2.5 times the database reads against a limit of 2. While the replicas lag, those reads move to the primary. So the owner stays, and the other design is removed. Where traffic between zones is dear and replicas are cheap, independent zones would cost less. That did not justify a switch that gives up the primary's headroom.

The owner's bytes are higher while the zones' copies are new, because each zone fetches each row once: 18% after 45 s, against 8.7% after 100 s.

## How a client fills from the owner

| Option | Why not, or why |
|---|---|
| The zone's node asks the owner | Every node would keep a connection to two thirds of the others, and a miss at both would take a further hop back to the client. |
| The client copies an ordinary hit | Clients are not trusted, and a fill needs a signature. |
| **The owner signs the hit** | Cache nodes have the signing secret already. The fill then passes the same checks as an origin's, so the proof is unchanged. |

## Passing over slow nodes

A node's cost was its latency over the 90th percentile of all calls. Once a tenth of the calls went to slow nodes, the percentile rose to their latency, and they counted as normal. A third of the nodes is always over a tenth. The reference is now the fastest quarter of the nodes, however many calls each gets, and an outlier's calls no longer move the percentile. With a third of the nodes slowed gradually to 30 ms, `ZoneTest` has over 99.5% of reads on time, and 67% to 69% without that rule.

A replica becomes an outlier only through pings. Its calls include the database's time, so one ping would make it the reference for all others while the database is uniformly slow.

## A change of zones closes no connection

`Member.equals` used to include the zone. Adding zones to a running cluster would then have closed every connection, including those with commits in progress. It now compares only the id, role and address. Each zone is assigned by itself, so draining one moves no copy in the others.

## The price in processor time

A miss in a zone's copy takes a second round trip. In the runs above, the cache nodes and clients together used up to a quarter more processor time than without zones, and most while the copies were new. These are single runs on busy cores. On six saturated cores at scale 0.04, a cluster without zones reached 99% on time after 45 s. One with zones had 98% after 80 s, and two others never recovered from their overloaded start within 90 s. At scale 0.02 on six cores, 70 s after the start, both had 99.4% to 99.5% on time. All processes together used 409 µs per key without zones and 499 with them. In the 40 s before, 84% of reads were on time without zones and 65% with them.

| Change | Effect | Kept |
|---|---|---|
| The first lease of a zone's copy covers no other reader, so that its fill shares a packet | Not measured by itself | Yes |
| A copy fetches written rows that had hits from their owners, in batches (d3a4f772) | Leases fell from 83 to 72 per 1,000 keys. Processor time did not fall, and bytes across zones rose by one point. | No |

Filling all zones when a row is first read would halve the misses of new copies. It was not built, because it sends rows that no reader in those zones may ever ask for.

## Removing that price

At scale 0.5, a quarter of the remote reads missed in their zone, and they were the largest class of late reads. Counting messages at scale 0.06 showed two more causes. These are single runs with 24,000 keys a second.

| Cause | Change | Before | After |
|---|---|---|---|
| A node with 32 calls in progress cost more than another zone's, where the read often missed. On busy cores that added load. | Calls in progress alone no longer divert a read, and the owner precedes the third zone. | 830 hits a second from other zones, on contended cores | 590 |
| A miss took two round trips. | Clients fetch Bloom filters of their zone's keys, and ask the owner first. | 1,700 leases a second; nodes and library 88.5 µs per key | 520; 84.9 µs, against 81.4 without zones |
| Copies evicted owned rows, whose miss is a database read. | Copies stay spare entries while the owned rows fit. | 450 database misses a second | 310, against 190 without zones |
| While an owner was out, its substitute read the database for rows that the third zone had. | It asks that zone first. | Not measured by itself | |

Three alternating runs of 5dae7c73 at scale 0.5, with 12 nodes, 12 clients and TLS on 32 vCPUs. The host was contended in the first two, so only the last compares the layouts.

| Seconds that the vCPUs waited, without and with zones | 575, 707 | 146, 61 | 7, 2 |
|---|---|---|---|
| `sale` on time, %, without and with zones | 81.6, 89.0 | 96.8, 98.9 | 99.937, 99.952 |
| All processes, µs per key | 117.5, 105.7 | 104.7, 100.4 | 107.8, 108.7 |
| Nodes and library, µs per key | 38.1, 41.8 | 42.2, 42.0 | 44.5, 48.0 |
| `zone_degraded` | 65.0, with 7% errors and 8.6 cores stolen | 98.75 | 99.934 |
| `zone_loss` | 87.2 | 99.86 | 99.980 |

What remains is 11,600 reads a second that the owner signs and the zone's copy stores. In the loss of a zone the database's misses double, to 4,400 a second, because two zones hold only 1.3 times the table.

| Other way to save the round trip | Why not |
|---|---|
| The zone's node asks the owner | The packets are as many. |
| Every row in exactly two zones, and no copies by popularity | One round trip and a whole second copy, but a third of the remote reads cross zones: an estimated 0.19 of the bytes. |
| Filter updates in the feed | A row that a zone lacks is read there about once a minute, so a filter that is 2 to 4 s old is good enough, and needs no state on the node. |

## Faults

`scripts/check-independently --zones` at cc692d06 lost, cut off and drained each zone, changed the members and restarted every node. It found no violation in 267,054 answers on the built-in store and 234,773 on PostgreSQL.

Scale 0.02 with the same processes, on 12 idle cores, one run each. The table has the share of reads answered within 10 ms. No answer broke a promise.

| Fault of one zone | PostgreSQL, first run | PostgreSQL, second run | Built-in store |
|---|---|---|---|
| 30 ms slow | 99.997% | 99.996% | 100.000% |
| 5% of packets lost, both ways, for 14 of 20 s | 99.924% | 99.996% | 100.000% |
| Lost silently for 30 s | 99.991% | 99.998% | 99.996% |
| Returns empty | 99.530% | 99.797% | 99.910% |

The second run slowed the zone's replica and relay as well as its cache nodes, and dropped all packets of the lost nodes. Packets were dropped with nftables on the nodes' ports. The late reads of a return are in two bursts: when its processes start on the same cores, and when its new clients take their requests back.
