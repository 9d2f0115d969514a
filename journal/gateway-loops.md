# A gateway on all its cores

On three CPUs, a gateway had 0.3 to 0.45 of the rate of Valkey with I/O threads, and 0.3 to 0.4 of nginx's cache. One event loop had 94% to 98% of the samples.

## Several loops

| Option | Result |
|---|---|
| A client per loop | Rejected. Each would have its own session, so versions could go backward between connections, and its own near cache and feed. |
| One client, and connections spread evenly when they open | A read from the cluster then costs two more wake-ups on most connections, also when the gateway is nearly idle, as on an application host. Rejected by that reasoning. |
| One client, and active connections move when a loop is busy | Chosen. It needs no setting, and accepting, evicting and authenticating stay on one loop. |

A connection moves between two commands: it stops parsing, waits for its replies, and registers with the other loop. Calls that need the client's loop travel in one batch per iteration, and so do their results.

Three things had assumed one thread:

- **The shared session.** A lock around it would have needed a wrapper for every timer, message and callback. Instead a near-cache read uses two facts that stay true once published: a state is settled, and all leases last until a time. The client's own loop uses them too, so the simulation covers them.
- **Reporting a lost commit.** One loop can enter a new history between another's freshness check and its reply. The reply's position then counts as a loss for the whole session.
- **The buffer limit.** The loop that buffers the most closes a connection. If it lags, the others stay within an equal share.

Wrong guess: that a loop's CPU time shows its load. On a contended host a saturated loop got 44% of a CPU and waited for another 45%, and the gateway stayed on one loop for 0.6 s. Elapsed time outside `epoll_wait` spread the connections within the first 0.2 s.

## The cost of a request

- `MGET` and `batch-get` look up 16 keys together, with one reading of the clocks. If all hit and the reply is written next, that lookup is the freshness check, as it already was for `GET`.
- A key could then be looked up three times before it was fetched, and each lookup was a sample for the hot set. A read is now sampled when it hits or is fetched.
- A reply to `batch-get` is written straight into the socket's buffer with the JDK's Base64. Jackson's had been 41% of the CPU.
- HTTP replies encode themselves, and a connection remembers the permissions of its last credential.
- A second, faster HTTP parser could disagree with Netty's. Instead a `GET` is not decoded if everything after its target equals an earlier request of the connection. A client that changes a header in each request does not gain.
- The listeners use `TlsRecordCodec`, as the cluster's connections do.

## Results

On a busy Xeon VM, in thousands of keys a second against 2121c4d: `GET` 113 and 87, pipeline 633 and 428, `MGET` 572 and 317, HTTP `GET` 200 and 59 (nginx 131), `batch-get` 784 and 152. Reads that miss the near cache reached 61 and 41 by `GET`, and 236 and 147 by `MGET`. The changes were not measured one by one. An early run with the loops alone gave 1.2 times the old `GET` rate and 1.7 times the pipeline's, and no gain for `MGET`, whose keys all went to the client's loop. [The benchmarks](../docs/benchmarks.md#a-gateway-against-valkey-and-nginx) have the current figures.

## The floor and the scheduler

Over RESP the gateway used only 1.8 of its three CPUs, and `schedstat` showed saturated loops sharing one. The first guess was that the busy machine had stopped the kernel's search for an idle CPU. That was wrong: on a quiet machine, a constant reply in C with three threads used 0.96 to 0.99 CPUs in all three cases, and had 0.5 to 0.9 of Valkey's rate. This VM's kernel packs threads that sleep onto few vCPUs, and Valkey's threads never sleep.

The benchmark therefore has `--pin-threads`, which treats every server and the load alike. The gateway does not pin itself: beside an application's workers, a pinned loop cannot leave a busy CPU.

With pinned threads, a gateway's CPU per key is 1.5 times the floor's for `GET`, and 2.1 times for 16 keys. For `GET`, 0.7 of Valkey's CPU would be 1.3 times the floor.

| Share of the gateway's CPU | `GET` | Pipeline | `MGET` |
|---|---|---|---|
| Kernel: one `recv` and one `send`, of which half wakes the caller | 70% | 54% | 48% |
| Near-cache lookup and freshness check, mostly cache and TLB misses | 9% | 25% | 24% |
| Parsing, copying the reply, Netty and compilation | 21% | 21% | 28% |

What stands in the way is that lookup. ZGC keeps its heap in shared memory, which gets no huge pages by default, so each of a hit's five objects can cost a nested page walk. A near cache outside the heap would remove that.

| Change | Result |
|---|---|
| Prefetch the entry's stream, and the entry of a lone `GET` | Kept. The ratio of user to kernel time fell by a fifth or more in one noisy series. |
| Generational Shenandoah with huge pages | Dropped. It obtained 50 MB of them, and that ratio did not improve. |
| `SoftMaxHeapSize` of 160 MiB plus twice the near cache | Kept. A limit of 160 MiB lowered the process from 1,116 to 242 MB, at the same CPU per key. |

Over TLS, nginx's cache did not fill within the warm-up, so it has no figure.

## A second reading

`POST /v1/sync` ignored its request's token. A token that covered a lost commit was thereby exchanged for a valid one, and its session went back without `HISTORYCHANGED`.

Of 18 mutants of the loops, the host session and HTTP, seven survived. All now have tests. The host gateway's lock has only black-box tests, which the catalog cannot name.

## Measuring

`wrk` starts each thread before it initializes the next. A script that prepared 100,000 requests per thread made three CPUs appear to use 5.3, and inflated the rate as much.
