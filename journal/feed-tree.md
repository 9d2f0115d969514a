# A feed whose cost follows its subscribers

## Problem

With 80 nodes and 16 clients on one machine, 2121c4d took 16% to 48% more CPU per key than 31cc311, and was late more often in restarts. In the [first design](hot-set-feed.md) every node collected every segment over 2√N links, whether or not it had a client.

To isolate that cost, 80 nodes and four clients read 200 keys on six vCPUs of a Xeon VM. One run:

| Reads/s | Feed | Keys answered by nodes, per second | The nodes' event loops, cores | TCP segments/s |
|---|---|---|---|---|
| 100 | Off | 76 | 1.1 | 11,000 |
| 4,000 | On | 0 | 3.9, with all six CPUs busy | 56,000 |

So the feed took at least 2.8 cores while the nodes answered nothing.

## Options

| Option | Frames per tick with 80 nodes and 16 clients | Assessment |
|---|---|---|
| Every node collects, through √N groups | About 1,300 | The first design |
| The same groups, but only for nodes with clients | About 110 | Not built. It keeps a third hop, and a group's collector is one more thing to fail. |
| Two collectors subscribe to every node, and a tree distributes | About 180 | Chosen. It has one hop less, and with one collector per zone a segment enters each zone once. |
| A longer tick | Fewer in proportion | Not built. Each hop adds a tick to the visibility of a write. |

A node that no longer hears the others cannot decide when to take a slot over. The collector decides instead, and its renewals name the slots without a current report (`SlotCoverage`). The clients' samples travel the same way, filtered by slot, so segments carry none.

Clients do not know how many they are. Each tries the first two nodes of its zone, and doubles that range when a node that already has eight refuses it.

## Result

Scale 0.1 on a 32-vCPU AMD EPYC VM, one run each. The second column also has [open-loop batching](open-loop-batching.md), which at this scale affects only the store.

| | 2121c4d | f9cf006c |
|---|---|---|
| `rolling_restart.json`: the nodes' cores in `steady` | 8.9 | 5.6 |
| On time during the restarts | 98.37% | 99.92% |
| Visibility p99 in `steady`, ms | 173 | 136 |
| `flat_popularity.json`: the nodes' cores in `steady` | 10.9 | 7.3 |
| On time in `lag_and_restart` | 97.91% | 99.32% |

## Cost

A collector receives 20 frames a second from each node, and sends the whole feed to up to eight clients and three nodes. Its failure interrupts all of them, where it used to interrupt one or two. They move to the other collector, which replays the fences in between.

A second reading found no path to a stale answer, because a segment's proof depends on no route. A node whose parent had failed tried another zone's root before its own, which is fixed. Two nodes with different member lists could [forward frames in a cycle](bugs/feed-frames-in-a-cycle.md), which is fixed too.
