# A sparse remote read over TLS

## Problem

A small application sends 4,000 reads a second over 80 connections, so nearly every read has its own packets, wake-ups and TLS records, in a JVM that may have just started. On 117 machines that cost 63 µs in the client and 40 µs in the node per key.

In a profile of a warm client's event loop on Netty's standard handlers, the kernel had 55% of the samples, over half of that in sleeping and waking. Java had 33%, with no method above 3%, BoringSSL 7%, and the JVM 3%, much of it for the stack traces of Netty's leak detector. A read made one send and one receive call. Compilation took each client 3 s, as much as eleven seconds of its event loop.

## Options on one machine

`./fencecache bench sparse-reads --run-ms 5000` on 16 vCPUs of an AMD EPYC VM, with another such run on the other 16. It has 16 cache nodes and four new clients on four CPUs. The figures are µs of CPU per read in the first, second and third 5 s, with compilation and the load generator: medians of three alternating runs, and of six for 31cc311. Equal runs differed by up to 30%.

| Variant | Client | Node | p50 at the end, ms |
|---|---|---|---|
| 31cc311, which also has another client engine | 169, 92, 79 | 255, 87, 58 | 0.27 |
| Netty's standard handlers with BoringSSL | 226, 106, 94 | 328, 188, 71 | 0.32 |
| With the leak detector, Netty's default | 239, 117, 100 | 331, 194, 78 | 0.37 |
| With the pooled instead of the adaptive allocator | 219, 109, 86 | 306, 170, 69 | 0.30 |
| With the JDK's TLS engine | 246, 233, 85 | 408, 363, 83 | 0.37 |
| With datagrams | 240, 155, 95 | 254, 296, 135 | 0.36 |
| With at most one poll in 0.5 ms | 204, 87, 66 | 360, 179, 73 | 0.93 |

A client is saturated at 250. The JDK's engine is level once compiled, but saturated the clients for ten seconds and failed 14% to 33% of the reads of the first five. BoringSSL stays, and the leak detector is off.

## Less code per read

The standard handlers made a cold start worse than at 31cc311, so two small classes replace the largest of them, through Netty's public interfaces. A second series of the same benchmark, with the range where a variant is outside the first row's:

| Variant | Client | Node | Runs with failed reads |
|---|---|---|---|
| Netty's standard handlers | 231, 109, 97 | 321 (305-356), 203 (178-228), 81 | 5 of 6 |
| + four reused buffers per event loop (`ReusingAllocator`) | 221, 107, 94 | 290 (285-301), 208, 73 | 2 of 3 |
| + `TlsRecordCodec` instead of `SslHandler` after the handshake | 220, 113, 89 | 317, 144 (144-146), 69 | 0 of 3 |

Both stay, for the node's earlier warm-up. The client's gain and the node's at the end are within the noise, and 31cc311's figures were not regained. The failures were all in a client's first 5 s.

Less inlining on cache nodes, as on store members, was measured on 117 machines, in one pair of runs that also differed in the clients' routing. Compilation fell from 362 to 159 µs per key in `preload`, and from 24 to 12 in `cache_restart`. The nodes' other CPU rose by up to 10 µs. It stays.

## SipHash against the JDK's HMAC

µs per signature on one thread, medians of three JVMs:

| | First 3,000 calls, 1,100 bytes | Compiled, 1,100 bytes | Compiled, no value |
|---|---|---|---|
| Our SipHash-2-4 | 11.8 | 0.59 | 0.07 |
| HMAC-SHA256 | 20.5 | 1.01 | 0.27 |

SipHash was chosen for nodes without the optimizing compiler (wake-up-cost.md), which no longer exist. It saves 0.6 µs per write, about 1% of what a node spends on a key, which does not justify our own cryptography. f3e470f has it.

## Options on 117 machines

`flash_sale.json` with 100 clients and TLS, phase `sale`, one run each on the same machines:

| Variant | Within 10 ms | Client µs per key | Node µs per key | Packets per key |
|---|---|---|---|---|
| Netty's standard handlers | 81.8% | 84 | 68 | 1.34 |
| With datagrams | 82.6% | 91 | 75 | 1.37 |
| With at most one poll in 0.5 ms, in the clients | 81.3% | 86 | 68 | 1.36 |

Neither stays; f17a5b3 has both.

**Datagrams.** Gets, and hits up to 1,371 bytes, went through one UDP socket per event loop, under AES-GCM with keys from the connection and a replay window. A get without a reply after 25 to 50 ms was repeated on the connection. We expected to save the pure ACK, a third of a read's packets. No packet was saved. Likely reasons, not measured: at this rate the next request already carries most ACKs, and a fifth of the values still come by TCP, now with no request to carry theirs. The repeats added 4%. The JDK's cipher also has to be compiled: in `warmup`, clients spent 67 µs per key on compilation instead of 47.

**Poll interval.** Wrong guess: that its 30% on one machine would carry over. The busy load machines already had only 0.76 wake-ups per key, and the interval left 0.78.

## Pure ACKs

A profile of eight clients of the flash sale on two 4-core load machines (b4d96b8, 90 to 130 s after their start) gave these milliseconds of CPU per second and client, at 4,000 keys/s:

| Thread | Total | Of which |
|---|---|---|
| Event loop | 155 | Sleeping and waking 32, `send` 22, TLS 19, `recv` 11, starting reads 11, handling replies 13, applying the feed 9, timers 8, decoding 7 |
| Generator | 62 | Its own sleep 26, waking the event loop 10, the rest of a read's call 5 |
| Compiler, collector | 36, 10 | |

Half of `recv` was the kernel sending an ACK at once. Linux leaves its delayed mode whenever a delayed ACK times out, so with probability p of a 40 ms gap, 1 - (1 - p)² of the replies get their own ACK instead of p. Segments per request on loopback, with 80 connections, Poisson arrivals, and no reply to 12% of the requests:

| Requests a second per connection | 4 | 10 | 22 |
|---|---|---|---|
| Default | 2.95 | 2.85 | 2.59 |
| The client clears `TCP_QUICKACK` after a request (kept, after a gap only) | 2.82 | 2.63 | 2.40 |
| And the server before each read | 2.80 | 2.61 | 2.36 |
