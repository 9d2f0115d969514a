# One plain data path

## Problem

The transport had 3,979 lines. About 1,400 served many JVMs on one machine, and two classes redefined which thread counts as Netty's event loop. All of it ran inside applications. Meanwhile six ordinary faults had no answer.

## Removed

0b3ffb8 is the last commit of each. None had a measured gain over TLS between hosts or to a gateway on the same host, except the last.

| Mechanism | What it had gained |
|---|---|
| Shared-memory rings | 3.2 against 3.5 µs per read, on one host without TLS (shared-memory.md) |
| Paced loops, Unix sockets, Reno on loopback | On one crowded host (one-machine.md). Pacing was tried again between hosts and gained nothing (sparse-reads.md). |
| `LoopLock` and inline runs | One wake-up for a blocking read on an idle client |
| Class preloading | One stall of 5 to 10 ms at the first failed connection |
| Socket I/O past the pipeline | CPU per read. Its useful part returned as an ordinary handler (sparse-reads.md). |

## Handshakes after a pause

1,000 TLS callers each send five requests a second, time out at 100 ms and reconnect at once. The gateway is paused for 3 s. They then offer 10,000 handshakes a second. In arrival order every handshake starts too late, so the storm feeds itself. Replies per second after the pause, of 5,000, on a busy 32-vCPU VM:

| Design | Successive seconds |
|---|---|
| 31cc311: on the event loop, in arrival order | 0 for all 12 s |
| A thread of its own, newest first, new JVM | 64, 237, 778, 1,872, 3,143, 4,981; in another run 102, 476, 1,750, 4,521, 4,979 |
| The same, at its second storm | 580, 2,644, 4,979 |

Netty's delegated tasks were not used: they move the signature off the loop, but not the key exchange, which is the larger part (idle-connections.md). Strictly newest first could starve a caller with a long timeout, so every fourth turn goes to the oldest. Wrong guess, recorded in idle-connections.md: that few accepts per poll protect the node. They only move the queue into the kernel, where it cannot be reordered.

## File descriptors

A fixed limit of 10,000 connections let 1,500 idle callers take the descriptors that the store's log needed. A lower limit alone would lock out a restarted member instead. A peer's kind is known only after its handshake, so the listener always accepts, and closes the oldest unauthenticated connection when none is left. Closing idle authenticated clients was rejected, because they reconnect at once.

## A private Netty

| Option | Assessment |
|---|---|
| Support Netty 4.1 and 4.2 | Every later release could break it again. |
| A shaded module that all sources import | Uniform, but IDEs cannot resolve it, and every build would shade first. |
| Shaded jars under the documented names, built last | Chosen. Servers and sources keep plain Netty. |

## The class loader

A heap dump showed three references to a closed client's loader: Netty's listener in the flight recorder, Netty's thread-local map in the thread that had loaded the certificates, and the JDK's `ObjectMethods`, which caches the last record class whose generated methods were linked. We first ignored the last, because it is a soft reference on JDK 25, but on JDK 17 the loader stayed even with soft references cleared. The two records that the client compares now declare `equals` and `hashCode`.

Removing them exposed two faults that the leak had hidden, because native libraries now get unloaded:

- BoringSSL leaves a destructor in each thread that used it. The application's thread then crashed the JVM when it exited. Certificates are now loaded on a short-lived thread. Calling `FastThreadLocal.removeAll()`, our first fix, freed the loader and caused this crash.
- Netty's `JNI_OnUnload` looks its classes up in the system class loader, and unregistered the native methods of a second copy there. A client that sees such a copy uses the JDK's sockets and TLS.

## Upgrades

| Option | Assessment |
|---|---|
| A negotiated version with one codec each | Keeps old code for every change. |
| Protocol Buffers | Not built. It would replace every codec, and a hit could no longer be written from the entry store. |
| Peers exchange their type ids, and decoders skip appended fields | Chosen. The capabilities follow from the codec, so nobody maintains a list. |

Capabilities are a second message, not a field of `Hello`, because version 3 would have refused such a field with "trailing_bytes" instead of naming the versions.

`scripts/check-upgrade 31cc311 --all-at-once` had no violation in 25,635 answers, and no commit for 5.3 s. A rolling upgrade from f17a5b3 had none in 63,593, and its longest time without a commit was 0.31 s.

## Found by the limits check

Send chunks were sealed just above 128 KiB, which Netty rounds up to 256 KiB, while the limit counts bytes. 200 peers that read no replies then exhausted 256 MiB of direct memory under a limit of 128 MiB. Chunks now end at 112 KiB, and a read at 64 KiB.

## Frames that bypassed TLS

On 117 machines, about one new connection in a thousand closed with "a record is invalid" or "the peer does not use TLS". Its first frames, with the credential, had been sent unencrypted. No release had this defect; it came with fa99c13.

The connection attempt's future had one asynchronous dependent, on the handshake thread. A thread that completes a dependent of a `CompletableFuture` also runs the source's other pending dependents, so that thread sometimes attached the channel. Netty then deferred the activation of the record codec, and writes skipped it. The future now has no asynchronous dependent, and the codec refuses to be installed from another thread. A stress test had 31 failures in 20,500 connections before, and none in 46,700 after. `ChannelOpenerTest` forces the race.

## Writers at the connection limit

After a failover a writer needs a new connection, which idle readers could deny it. A writer now replaces the newest reader, which spares those that connected before a flood. A fixed reserve for writers was not built, because it would lower the limit of nodes that serve only readers.
