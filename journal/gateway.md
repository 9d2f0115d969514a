# The gateway

## Order and freshness

All connections share one client session, and each adds its own opening probe as a minimum. Raising the shared `baseFloor` instead would make every new connection invalidate the near cache.

Reads of a pipeline run concurrently, so a later one can get an older version. The client rechecks each answer when its reply is written. Rechecking the session floor more than once could starve an `MGET` of hot keys, because other connections keep raising it. Those calls overlap, so after one check at the head of the queue only staleness is checked again.

A connection's token is one position, the highest that it has observed. Exporting the shared session would cost a scan per reply.

## Bugs found under a memory cap

The unit tests passed with all of these present. `scripts/check-limits` found them.

| Symptom | Cause | Fix |
|---|---|---|
| 1,000 deep pipelines made another caller's reads fail | They filled the shared client's queue | A window per connection, in expected bytes |
| 500 readers of 1 MiB values still timed out a small read | Each was guaranteed one read in flight | Only small reads are guaranteed; large ones share a window |
| Heap exhausted by 5,000 incomplete HTTP headers | 3,000 empty fields fit in the byte limit, and the decoder's objects were not counted | They are counted, freed at once on close, and limited to 100. Counting alone was not enough |
| An unrelated connection was closed | A half-closed Netty channel reports `Long.MAX_VALUE` pending bytes | Accounting stops before the output ends |
| A cache node ran out of 256 MiB of direct memory with a 128 MiB limit | A frame just over 1 MiB was held in a 2 MiB buffer | Exact growth for large values |

Jazzer ran five minutes on each of eight targets, 48 million inputs in all, and found nothing. That was before the `GET` fast path and the header count limit.

## Thousands of deep pipelines

`resp_unread_small_replies` in `scripts/check-limits` once gave its well-behaved connection `OVERLOADED`, and then passed eleven times. With 5,000 flooding connections instead of 1,000, it failed or waited 4 to 5 s in each of three runs. On four cores, each change on top of the previous ones unless dropped:

| Change | With 5,000 connections |
|---|---|
| Equal shares of 2,048 reads in flight; equal shares of 4,096 requests per iteration (dropped) | The gateway crashed |
| Yielding connections wait in one queue, and eight resume per iteration | The heap ran out: closed connections' commands stayed reachable from their pending opening probes |
| Those are released, and a command's own objects are counted | Four of six runs failed. The first input of all connections was parsed in one iteration, which took about 3 s |
| After 8,192 requests in an iteration, a connection yields after four | Six of six passed; the slowest request took 0.1 to 1.6 s |

The last two rows had 1 GiB of direct memory, because up to 64 KiB of unsent output per connection was not counted. It now is, and the scenario passes under the usual 256 MiB as `resp_many_deep_pipelines`. With 1,000 connections, the median fell from 40-62 ms to 12-16 ms.

Wrong guess: that the client started too few reads per iteration. The iterations were too long. Netty handles every ready socket before it gives tasks their 1 ms.

## Speed

CPU per near-cache hit, in microseconds, with redis-benchmark: 50 connections, depth 16, 100,000 keys of 1 KiB, alternating with Valkey 9.1. The machine was heavily shared, so only the ratios mean much.

| Version | Gateway user | Gateway kernel | Valkey user | Valkey kernel |
|---|---|---|---|---|
| Every command through the queue, ZGC | 2.4-2.8 | 1.4-2.3 | 1.2-1.4 | 1.2-2.3 |
| The same, Serial GC | 2.6-3.0 | 1.4-1.6 | 1.3-1.4 | 1.0-1.1 |
| The same, G1 and huge pages | 1.8-2.1 | 1.2 | 1.3-1.4 | 1.0-1.1 |
| Batched `GET`s with prefetch, ZGC | 1.5-1.6 | 1.2 | 1.4-1.5 | 1.1 |
| The same, G1 and huge pages | 1.0-1.3 | 0.9-1.8 | 1.3-1.6 | 0.9-1.1 |

The guess was that parsing and allocation would dominate. The profile showed a third of the time in dependent cache misses: bucket, entry, key and session floor. Up to 16 `GET`s are now parsed together and each step is loaded for all of them before the next. The direct `GET` parser and the queue bypass were measured together with that, not separately.

G1 with huge pages saves about 15% but paused for 20 to 40 ms while the near cache filled, so the gateway stays on ZGC.

The target of 1.5 times Valkey is missed; the two are about level. The kernel's share is equal for both, so the target needs 0.55 µs of user time. What remains is memory latency (about 20% of the total), Netty's read and flush path, and three clock reads per hit.

## One reading of the clocks per batch

A batch of `GET`s now shares one reading of the clocks, which is as safe, because its replies leave in one write afterwards. With the client's cheaper near-cache hit, `gateway_resp` went from 0.99 and 1.04 times Valkey to 1.17 and 1.23, and to 1.36 once the benchmark kept its connections between runs.

The collectors were compared again before that last step, with Valkey on huge pages and other jobs on the machine:

| Collector | Against Valkey | Longest pause, ms |
|---|---|---|
| ZGC (kept) | 1.17, 1.23 | 6, 14 |
| Generational Shenandoah | 1.11, 1.14 | 2, 3 |
| G1, 8 MiB young generation | 1.37 | 23, and twenty above 8 |
| G1, 16 MiB, huge pages | 1.64 | 46, and twelve above 28 |
| G1, 8 MiB, huge pages touched in advance | 1.25 | 372 |

Only G1 on huge pages meets the target, and its pauses would make reads late whenever the near cache fills. Prefetching a value's last cache line gained nothing (1.37 against 1.36).

After the changes for deep pipelines and the near cache's new index, short runs on a busy machine gave 1.09 and 1.14, against 1.19 and 1.21 before. The new gateway with the old client gave 1.02 and 1.10, so most of that loss is outside the client. It was not isolated further.
