# Permits in the gateway

## Problem

Redis libraries and HTTP proxies resend, delay and reorder writes. The gateway tried to recognize that from an index of unconfirmed writes, reports between gateways, a saved file, timers and the library's name: 13 classes with 1,843 lines. Eight known issues remained, and five of them lost data under default settings. Each had the same cause: a resend has the same bytes as a new write, so no rule in the gateway can tell them apart.

## Decision

The caller draws a permit and the database decides (`model/permits.pml`). The gateway keeps nothing about a write beyond its request. Its main source lost 3,035 lines and gained 1,096, which include the new commands and the JSON transaction.

| Question | Options | Choice |
|---|---|---|
| Can a gateway keep a pool of permits, to save its round trip to the primary? | It would halve the cost of a draw. | No. A pooled permit is older than edits that were acknowledged before the request, so a sequential caller would get `SUPERSEDED`. |
| A resent `DB.PERMIT` | Remember the first draw, or draw again | Draw again. The caller sees one reply, and either draw lies between its request and that reply. |
| Pipelined draws | Concurrent calls, one at a time, or merged | Merged into one call. Concurrent calls can be retried in another order, and a later command would get the older permit. |
| Pipelined commits | A group that starts together, as before, or a stream | A stream: a commit joins those in flight and names its predecessor. Each stays a transaction. Keys in flight are distinct, because after a change of history a commit is sent anew and could pass a successor. |
| When a commit's timeout starts | At dequeue, or when it is parsed | When it is parsed. With the queue's 256 commands, a pipeline of serial commits would time out at 12 ms per commit, so only 16 commits are parsed ahead. Safety does not depend on this timeout. |
| Writes inside `MULTI` in `commit` mode | Allow them for migration | Refused in every mode. At-least-once can be documented; half a transaction cannot be repaired. `MSET` remains atomic. |
| `IFVERSION 0` without a permit | Treat it like other conditions | Refused. Absence recurs, so a late insert would follow a later delete. |
| `Idempotency-Key` beside a permit | Refuse, or ignore | Ignored, since the permit gives everything that the header asks for. Without a permit it is an error, in `commit` mode too. |
| `ETag` of a `PUT` | Always, as before | Only for an exact receipt. The version has its own header. |

## Evidence

`tests/test_resent_writes.py` runs redis-py, ioredis, Lettuce and Python's HTTP client at their default options. The proxy cuts 6% of the packets' connections, delays 3%, and replays every connection's whole input up to 2 s after it has ended. Gateways are killed in turn.

| Run | Kills | Edits | Cuts | Replayed connections | `SUPERSEDED` | Violations |
|---|---|---|---|---|---|---|
| Built-in store | 30 | 32,572 | 4,628 | 4,759 | 3,062 | 0 |
| PostgreSQL 15 | 30 | 29,536 | 4,417 | 4,568 | 3,548 | 0 |
| Plain writes in `commit` mode, as the control | 2 | 3,352 | 563 | 579 | 0 | 1,570 observations of a reverted edit, 277 repeated commits, 51 partial transactions |

The control sends a transaction as three plain writes. redis-py was 4.3.4, which resends nothing by itself, so its repeats came from the test's writers and the proxy.

## Cost

A draw is one more round trip to the primary, and on the built-in store one more replicated log entry, so a single write takes 2.0 times as long there, and 1.55 times as long on PostgreSQL. `scripts/bench-permits` measures it.

## What went wrong

- The first form of the test let the proxy cut Lettuce's first handshake. One run of three then made no progress, and its only log line was Lettuce closing that endpoint. The cause inside Lettuce was not examined. Faults now start after the first reply.
- A test expected `SUPERSEDED` for a repeat after all store members had restarted. It gets `EXPIRED`, because that restart begins a new history.
- A repeated permit's recorded outcome says nothing about the commit before it in the pipeline. After an error or a disconnect, writes of different keys therefore have no order, and the manual says so.
- A gateway outside the roster could not return new versions. It now [asks a member](bugs/restarted-gateway-needs-commit-to-read.md).

One writer, 1 KB values, 1,000 writes of each kind in alternation; p50 / p99 in ms. One run on six reserved cores of a busy machine.

| Database | Protocol | Plain write | Draw | Draw and write |
|---|---|---|---|---|
| Built-in store | RESP | 4.5 / 26 | 4.1 / 25 | 8.9 / 42 |
| Built-in store | HTTP | 3.3 / 9.2 | 3.0 / 10 | 6.5 / 16 |
| PostgreSQL 15 | RESP | 7.5 / 12 | 2.0 / 3.9 | 9.2 / 15 |
| PostgreSQL 15 | HTTP | 6.3 / 9.7 | 1.7 / 2.9 | 7.8 / 12 |
