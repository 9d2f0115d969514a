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

## Measuring

`wrk` starts each thread before it initializes the next. A script that prepared 100,000 requests per thread made three CPUs appear to use 5.3, and inflated the rate as much.
