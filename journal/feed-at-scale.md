# The feed and restarts with 256 nodes

## Method

`growth.json` at scale 0.33 ran in simulated time, with a driver that is not in the repository. It had 256 nodes and 1,000 clients, which all connected and wrote. Only 50 of them read, at the full 1,320 keys/s, because the simulation of all was too slow. The caches were not preloaded. A packet is what one process sends to another in one instant.

| Sent per second, at 5b6e277 | By a client | By a node |
|---|---|---|
| Idle (at b4d96b8) | 10 probes and 2 view checks | 7 to relays, and 7 replies to view checks |
| Writes | 8 commits and 33 deletes or values | |
| Remote reads | 660 | 2,570 replies if all clients read |
| Feed | 2 renewals; it receives 20 frames, 1.1 MB | 600 frames to nodes (0.8 MB), 30 ping replies, and 20 frames per subscriber |

Apart from reads and writes, only the reconnection after a restart grows with clients times nodes: one announcement, handshake and status per pair. With 51% of keys local, against the 17% measured at 31cc311, the feed saves about 900,000 packets a second for 180,000 of its own.

## Defects found

| Defect | Before | After |
|---|---|---|
| Each link to a dead node made its first, short retries, whatever the number of such links | 224,000 connection attempts in the 3 s without 64 nodes | 15,000 |
| When both copies of a slot restarted, a rank without values reported it for 30 s | The local share fell from 51.4% to 50.0% | 51.4% |
| A client stayed subscribed with no hit at all, and retried every minute after leaving, so uniform reads kept the feed running | 600 frames a second from every node | None, about 18 s after the last gain |
| A source that was slow but never silent kept its subscribers, whose fences were all late | It was never replaced | Replaced after three late pings |

A stopped feed costs something when popular keys return. With 16 nodes and 10 clients, 38% of keys were local in the first 2 s after a scan, against 45%, and one or two points more than before from then on. With near caches that hold a third of the table, the loss was 8 points over 20 s.

Left as it is: a slow node's own slots are reported late until it lags by a second, because only then does the next rank take over.

## Frames to several clients

A node sent all of its clients' frames at the start of a tick. In the sale the busiest node sends 35 MB/s, so replies to reads waited behind over 10 ms of frames. Clients' frames now leave 3 ms apart, which adds 3 to 24 ms to the visibility of a write. Simulated `sale` with 80 nodes, 100 clients, 200,000 rows and one first-in-first-out queue for all that a process sends; one run of 3 s each:

| Frames | Link | Late at 10 ms | Listings |
|---|---|---|---|
| Together | 120 MB/s | 0.455% | 5.7% |
| 3 ms apart | 120 MB/s | 0.155% | 1.8% |
| Together | Unlimited | 0.118% | 1.3% |

Balancing the subscribers among the nodes would need their counts in the protocol, and was not built.

## Rolling restart

Sixteen nodes restarted in turn, one every 2.5 s, in the flash sale at scale 0.04. No read failed, no slot's stream had a gap, and 78% of keys stayed local. Database reads rose gradually from 4.2 to 8.0 per 1,000 keys (5.2 to 7.3 at b4d96b8), probably because that memory holds just under two copies. With four real nodes on one machine, 99.996% of reads were on time with no error. Database reads rose from 4.3 to 9.9 per 1,000 keys without a burst; 31cc311 also had 9.9.
