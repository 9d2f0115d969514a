# A gateway per application host

A member gateway needs an entry in the member list and the node credential, and joins a roster whose cost grows with the square of its size. None of that suits a sidecar on hundreds of hosts. `fencecache gateway` is therefore a plain client with listeners.

## The opening probe

A member gateway starts each connection from its own probe, because the caller can come from another gateway. A worker that PHP-FPM replaces every few hundred requests would then wait for the primary, and afterwards miss the near cache until the feed passed that probe. With no primary it could not read at all.

| Option | Result |
|---|---|
| A probe per connection | Kept for `--shared-session=false`, whose callers are on other hosts |
| One probe per process and history | Chosen. It is what a Java session gets. |

One probe covers the predecessor's session only if it is sent after that process's last reply. A bound port does not show that, because a draining gateway has closed its listeners and still answers. A connect to the old socket does not either, for the same reason. A file lock does, since the kernel releases it at the exit and not during a pause. The lock also decides who owns the socket files, so a stale one needs no test.

The successor warms up before it takes the lock, which turns an upgrade's gap from seconds into milliseconds.

## Permissions

A socket gets its mode from the umask when it is bound, so a later `chmod` leaves a moment in which others can connect. The gateway binds in a private directory, sets the group and mode, and renames the socket.

The gateway used to refuse only the roster's key, since its node credential could write no other reserved one. A host gateway can be given any credential, so every gateway now refuses the whole reserved prefix.

## The sale from blocking workers

[The benchmarks](earlier-benchmarks.md#blocking-callers) have the figures. Of the gateway run's 163 µs per key, the workers take 59, the gateway 45, the store 47 and the cache nodes 10; 94% of keys are near hits. The gateway's share is over twice its cost per request in a closed loop, where many requests share a wake-up.

Writes were the weak point. A worker is blocked for a permit and then for a commit, so 32 of them sustain the host's 2,075 writes a second only if an edit takes under 15 ms. In two runs, 0% and 95% of writes were on time. The log had 185 entries a second, and an edit took four entries' time: each call arrived just after an entry had left, waited for it, and then for its own.

| Change to the store | Edits a second from 32 workers in simulated time, with entries of 2, 4 and 6 ms |
|---|---|
| None | 2,622, 1,961, 1,308 |
| A shorter group commit window after draws | No change from 2 ms on, with synchronized workers. The window was the wrong suspect. |
| Wait 2 ms after an entry with draws, if calls are queued | 3,001, 2,097, 1,496. The workers split into two groups again. |
| **Wait 2 ms after an entry with several draws** | 3,934, 2,623, 1,963 |

Eight workers on entries of 1 ms lose 16%. In three real runs, at least 99.98% of writes were then on time. The margin is small: a log that takes 6 ms needs more writing workers, or permits that need no log entry.

In `deploy` the gateway misses the Java client's share by about 0.8 points. The cause was not isolated. The runner's workers are threads of a JVM that restarts cold, their CPU rises from 59 to 81 µs per key while the gateway's does not, and Valkey's workers lose more.

`GET` reports no version. The checker first took the placeholder for the version of a write of unknown outcome, and then reported the real one as a violation. The first repair accepted every such answer whose write had no known version, which hid stale values of other machines and values that never committed. Such a write is now placed by time: it follows each write that had committed before it was scheduled. On the built-in store it must also find a free outbox record in its group, and on PostgreSQL a later record of its row. Two overlapping writes that a session sees in both orders still pass.
