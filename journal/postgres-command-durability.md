# One durability rule for origins and commands

## The problem

The rule existed three times. Origins asked `FailoverMachine` and checked the standbys' flush positions. `import` and `install` only waited, and a failover lost what they had acknowledged. Origins also applied the rule to the standbys of their file, however old that was.

## Commands

| Option | Result |
|---|---|
| Follow the command with a commit through the cluster | It proves nothing if the command wrote to another server, and both commands work without a cluster. |
| Repeat the checks in each command | That was the cause. |
| **Feed blocking polls to the same machine and barrier** | Chosen. `CommitGuard` asks before the transaction, and again after it on the same connection. |

A plain `install` passes only the barrier. It runs before any configuration exists, it grants the privilege whose absence refuses commits, and `--failover fenced` is a way to start an unconfirmed server. It can also be repeated, which a user's migration cannot. So only `--migration` asks for the decision. It reads no configuration, and knows the standbys that stream or that its options list.

A command has no memory of a successor that is down now, so it cannot report `replaced`. That needs [two primaries](postgres-failover-limits.md).

## A standby with other WAL

| Option | Result |
|---|---|
| Ignore a standby that is ahead of the primary | The primary passes that position later, and the standby then reports flushes again. |
| Require its replay to reach each round | Every commit waits for replay. |
| Require it to reach one round | A diverged standby is already beyond the first rounds. |
| **Require its replay position to rise once on its connection** | Chosen. |

A standby starts to stream when it has replayed its own WAL. Any later record comes from this primary, and names its predecessor, which a diverged standby lacks. If the two logs happen to have a record boundary and a predecessor at the same positions, PostgreSQL itself replays the wrong WAL, and this check passes too.

## Old files

A removal is final for the life of the process, whichever list shows it. A promoted copy has a member list too, and a later one can name another server by the same id. A hash of the URL in the list was rejected, because addresses are reused and the format would change.

An origin that restarts from an old file can find two writable servers and no primary, so it adopts nothing. It therefore reads each server's list with its first poll. If the copy lacks the removal and the real primary is down, that is a failover as far as anything shows.
