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
