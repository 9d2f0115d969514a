# A thousand nearly idle connections

## Problem

On 256 machines with TLS, a cache node spent 56 µs per read on connections with 4 reads/s, against 9 µs on busy ones. `bench connections --tls` reproduced that on loopback: 46 to 48 µs with 1,000 connections and 4,000 reads/s.

All figures are from six cores of a 32-vCPU AMD EPYC VM whose other cores were busy. The same code varied by 60% between minutes, so compare only adjacent runs.

## The floor

A C server without TLS took 22, 26 and 31 µs for the same traffic with epoll, and 25, 26 and 27 with io_uring. The node already made only one receive and one send per read. After the change below, the kernel had 59% to 66% of its samples, Java 16% to 20%, and BoringSSL 9% to 10%. Apart from sleeping and waking, the profile is flat: each connection's socket, cipher and Java state is cold.

## Options

| Option | Node CPU per read, µs | Decision |
|---|---|---|
| Records encrypted between the socket and reused buffers, past Netty's pipeline | Three alternating pairs: 44 to 39, 73 to 69, 72 to 61 | Kept |
| Polling every 1 ms while most reads come from idle connections (ad3e880) | 45 to 40, and 46 in a second series of runs. The median latency rose from 0.12 to 0.74 ms. | Reverted |
| The same every 0.5 ms | 43, at 0.40 ms | |
| Netty's io_uring with a buffer ring, through the pipeline (780c5a2) | 58, against 45 | Reverted |

The first option gains more for large values. In one pair of runs, 100 KiB cost the node 39 µs instead of 54.

Wrong guess: that wake-ups were most of the cost, so that four reads per wake-up would halve it. The cost is per packet, which only the client can reduce (batch-delay.md). It also falls by itself with load: at 25,000 reads/s on the same connections, a read took 16 to 24 µs.

## Reconnect storms

A handshake cost the node 0.6 to 1.1 ms, including compilation. The hybrid key exchange (X25519 with ML-KEM) was the largest part. We did not give up its post-quantum half. Session tickets would not survive the restart that causes a storm.

We expected 1,000 handshakes to block reads for half a second, and limited them per poll (in the same reverted commit). The p99 of reads in three storms was 8, 11 and 8 ms with the limit, and 37, 4 and 5 without. The probable reason is that Netty's epoll listener already accepts only a few connections per poll. With io_uring, the p99 was 340 to 390 ms.
