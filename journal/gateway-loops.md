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

[The benchmarks](../docs/benchmarks.md#a-gateway-against-valkey-and-nginx) have the figures of all changes together. They were not measured one by one, and nothing was measured with TLS. An early run with the loops alone gave 1.2 times the old `GET` rate and 1.7 times the pipeline's, and no gain for `MGET`, whose keys all went to the client's loop.

Over HTTP the gateway used 3.0 CPUs, and over RESP only 1.8 to 1.9. `schedstat` showed two or three saturated loops on one CPU for seconds, each waiting half of the time or more, while another allowed CPU ran none of them. The other CPUs of the machine were busy, so the guess is that the kernel had stopped searching for an idle one at a wake-up. Valkey's threads spin, and did not suffer from it. Single runs of 4 s with a profiler attached reached 172,000 `GET`s and 1.3 million `MGET` keys a second. The next steps are a run on a quiet machine, and then CPU affinity for saturated loops.

In that profile of `GET`, the kernel has 65% of the CPU and the near cache's memory accesses about 9%, so little is left to gain per request. For `MGET` they have 44% and 25%.

## Measuring

`wrk` starts each thread before it initializes the next. A script that prepared 100,000 requests per thread made three CPUs appear to use 5.3, and inflated the rate as much.
