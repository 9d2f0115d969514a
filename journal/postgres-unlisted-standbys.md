# Standbys that are not in the configuration

## Problem

A standby was added after `up` and promoted. The old primary went on proving freshness and acknowledging commits, because only
`postgres check` counted the standbys. The origin has no URL for such a server, so all evidence must come from the primary.

## Evidence

| Option | Verdict |
|---|---|
| Stop reads until the operator lists it | Not built. Attaching a standby would be an outage. |
| Its WAL sender still exists | Built first, for roles that may not read the positions, and removed. Behind a partition the sender outlives the promotion by `wal_sender_timeout`, 60 s by default. |
| It acknowledges WAL written after the probe | Sound, but a standby that is catching up after its base backup acknowledges only old WAL, possibly for hours. Used where only a slot's position is visible. |
| **It acknowledges WAL sent after the probe** | Chosen. A row lock writes some WAL, so an idle primary has something to send. |

Without `pg_read_all_stats`, a role sees a sender's process id and application name and nothing else. For a standby without a slot, the
choice is then between an outage and a stale read. Reads stop, and the error names the grant.

## Which sender is unlisted

The two ends of a replication connection share no identifier. By default every standby is called `walreceiver`, and on one host
they have one address too.

| Option | Verdict |
|---|---|
| Senders minus listed standbys | Not built. A listed standby that is down hides an unlisted one. |
| Senders minus listed standbys that say they stream | Not built. After a partition a listed standby has two senders for a minute. The old one would be recorded, end, and stop reads until an operator acts. |
| **New senders minus new listed receivers, and at most the difference of the totals** | Chosen. Senders that appear together all have to acknowledge. |

The integration test with a listed and an unlisted standby of the same name timed out waiting for the promoted one's record to show it
as disconnected. By reading, the listed one's restart had broken a pooled connection, its new sender was taken for the promoted standby's return,
and the next scan deleted the record. A server that has just become unreachable now postpones the decision, and no record is
reconnected while a listed server is unreachable. `StandbyMatcherTest` has that sequence.

## Reconnection

| A new connection continues a record | Verdict |
|---|---|
| If it has the same name | Built and removed. A new standby from the same address ended a promoted one's silence, and reads were stale again. |
| Never | Built in 5a61cf7 and removed. It needs no assumption about identity. But each restart of an unlisted standby or of its primary, and each lost connection, stopped all reads until an operator acted, although the standby acknowledged WAL again. Only silence should stop reads. |
| **If it has the same slot, or name and address, and asks for no WAL from after the disconnection** | Chosen, as first built in 95a21b3. An older copy of a promoted standby passes both tests, so A2 rules that out. |

Senders that appear together may each be the unlisted one, so all of them must pass the position test. Among them, one whose name matches a disconnected
record is preferred. Otherwise a restart of the primary could name a new record after the listed standby's address.
A lower bound on the stream's start would reject some older copies. It was not built: a standby with a replay backlog can restart its stream
before the position that it last acknowledged.

The counts could also hide a disconnection. A record that shared its senders with a listed standby stayed connected if a copy attached within the same scan, or if the
listed one was unreachable when a sender ended.

## Attachments between two polls

Only a replication slot keeps a trace. Recording every inactive slot would stop reads between `pg_basebackup --create-slot` and the standby's start,
and a slot's `xmin` is set only with `hot_standby_feedback`. So the origin records a slot whose position rose with no known client. It compares
positions in memory, and only on the primary, because a failover tool can advance copies of the slots on standbys.
