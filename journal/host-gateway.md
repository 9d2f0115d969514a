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

`worker_sale.json` with shorter phases and two replicas, `--scale 0.03 --cache-count 3 --client-count 2`, without TLS, on 12 CPUs of a busy VM. That is one host with 32 reading workers, each replaced after 1,000 requests. In `deploy`, half of the host's workers are killed for 1 s. One run each:

| | Gateway, RESP | Java client | Valkey, RESP |
|---|---|---|---|
| On time in `sale`, and in `deploy` | 100%, 99.79% | 100%, 99.72% | 98.36%, 97.70% |
| Wrong answers | 0 | 0 | 2,827 |
| Writes within 100 ms in `sale` | 92.1% | 100% | 100% |
| Local keys | 94% | 84% | 0 |
| CPU µs per key in `sale` | 223 | 162 | 231 |
| Of that: clients, gateway, cache nodes | 80, 52, 19 | 56, 0, 28 | 114, 0, 46 |

Writes are the weak point. A worker is blocked for a permit and then for a commit, and on the built-in store each waits for the log. When the disk was slow, 32 writing workers could not sustain 750 writes a second. In an earlier run, with a cold cache and a busier machine, nearly all writes were late and only 77% of reads were on time. The cause of those late reads was not found.

`GET` reports no version. The checker first took the placeholder for the version of a write of unknown outcome, and then reported the real one as a violation. The first repair accepted every such answer whose write had no known version, which hid stale values of other machines and values that never committed. Such a write is now placed by time: it follows each write that had committed before it was scheduled. On the built-in store it must also find a free outbox record in its group, and on PostgreSQL a later record of its row. Two overlapping writes that a session sees in both orders still pass.
