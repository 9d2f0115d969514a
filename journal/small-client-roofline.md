# The roofline of a small client

With the flash sale spread over 100 processes, the client's CPU per key doubled, and the report could not say where it went: the figure included the generator and the compilers, and nothing showed what the machines charge for any remote read.

## What one client must do in `sale`

A client reads 4,000 keys/s, as 3,200 pages and 50 listings of 16 keys, and commits 250 writes/s. A row has 1.17 KB on average. With 80 nodes, a connection carries 50 keys/s, so two requests within a millisecond share one about 5% of the time.

With a share L of local keys, and one request and one reply for each other key:

| Per key read | Formula | L = 0 | L = 0.62 | L = 0.72 |
|---|---|---|---|---|
| Packets | 2 (1 - L) + 0.125 for commits | 2.1 | 0.89 | 0.69 |
| Wake-ups of the event loop, if no two events share one | 2 (1 - L) + 0.125 | 2.1 | 0.89 | 0.69 |
| Bytes, with 74 of TCP, IP and TLS per packet | 1,350 (1 - L) + 85 | 1,435 | 600 | 460 |

- With a million rows, a client's share of the memory holds 5,500 rows, which get 62% of the reads at a Zipf exponent of 0.99. Four clients that share theirs hold 22,000, which get 72%.
- Each delete that a writer sends to a node itself adds 0.0625 packets per key, and twice that with its acknowledgement. Four ranks add 0.25 to 0.5.
- The same 62% of the 12,500 popular edits a second hit those rows. Pushing every new value costs 2.3 KB per key read, more than fetching every key, so a feed must skip versions.
- Fewer packets than this need requests for different nodes to share one: a second hop, or a delay.

## What the machines charge

Ten rented VMs with TLS, joined by a software tunnel with a round trip of 3 ms. Two 4-core load machines ran four clients each, with the rates and memory of one client in 100. Two clients on a third machine sent the remaining 92% of the writes, and four machines ran 80 cache servers. A million rows, phase `sale`, one run each, with 7% to 10% steal time. Stale answers of the peers count as correct.

| System | Within 10 ms | Local keys | Packets, bytes, wake-ups per key | Library, generator, compiler, collector µs per key |
|---|---|---|---|---|
| `echo` | 90.0% | 0 | 2.19, 1,410, 1.21 | 81, 12, 9, 2 |
| fencecache at 31cc311 | 74.0% | 32% | 1.91, 1,448, 1.03 | 82, 11, 15, 4 |
| `valkey-tracking` | 33.7% | 10% | 3.37, 1,718, 1.40 | 129, 8, 10, 3 |

The echo matches the bound for L = 0, and pays 37 µs per packet. So the client's logic is a small part of its cost, and the floor on these machines is about 33 µs per key at L = 0.62. Even the echo misses the 10 ms deadline for a tenth of the reads here.

This layout reproduces the clients of the 117-machine run (76% to 83% on time, 33% local keys). It does not reproduce the servers, which get 8% of the reads and all of the writes. That is unfair to cache-aside: 38% of Valkey's keys were misses, because each hot row is deleted nearly half as often as it is read.

## The generator

It wakes at most every 0.5 ms, which at 3,500 requests/s is 0.45 times per key, and costs 8 to 12 µs per key here. It ran 0.4 ms late at the median and 3.5 to 7 ms at p99 under the first two systems. The runner's audit and logs cost a load machine another 3 to 4 µs per key.

A longer interval would save part of that, but would hand the client batches that no application sends, so it stays. Sending from the client's event loop would hide the hand-off that every application pays.

The runner used to give its clients compiler flags, a short time slice and, on one machine, pinned CPUs. Users' clients have none of those, so they were removed. The last commit with them, and with the confinement of killed and restarted nodes, is 31cc311.

## Is the Valkey peer well tuned?

Its 10% of local keys and 3.4 packets per key looked like a misconfiguration. By calculation they follow from the sale. A client reads a popular key 4,000 times for every 12,500 edits of it, so a copy that each edit invalidates answers at most 24% of that key's reads, and about 15% of all reads with the same memory. Most remote reads then cost an invalidation and its ACK as well. So `valkey-lettuce`, without tracking, should be the stronger peer in `sale`; with the 3,000 edits a second of `steady`, tracking can reach 35%.

Two settings were changed, neither of them timed: fills use `SET NX`, so that concurrent fills invalidate a key once, and tracking uses `NOLOOP`. Wrong guess: that Lettuce paid for Netty's leak detector. The database driver in the same process had already turned it off. A local cache with a plain time to live would keep more keys than tracking, but its answers would be seconds old. It was not built.
