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
choice is then between an outage and a stale read. Reads stop, and the error names the grant. So that nobody meets this, `postgres check`,
`up` and `init` refuse such a role. At first they only warned.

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

### A listed standby behind an unlisted one

Its receiver canceled the unlisted one's sender in the count, so that standby was never recorded, or lost its record when the origin restarted.

| A receiver counts | Verdict |
|---|---|
| If its `sender_host` is a listed address | Not built. Aliases, virtual addresses and replication networks would make most listed standbys look unlisted. |
| **If a sender has its slot, name and start position, and without a slot, if its port is a listed one** | Chosen. Only a slotless standby behind a proxy on another port is recorded wrongly. |

All four can coincide. So a sender is also recorded once more senders acknowledge new WAL than there are listed receivers. A sender that outlives its receiver
acknowledges none. By reading, a promotion before that acknowledgement goes unnoticed unless the listed standby follows it to the new timeline.

## Reconnection

| A new connection continues a record | Verdict |
|---|---|
| If it has the same name | Built and removed. A new standby from the same address ended a promoted one's silence, and reads were stale again. |
| If it has the same slot, or name and address, and asks for no WAL from after the disconnection | Built in 95a21b3 and removed. An older base backup of a promoted standby passes both tests. The old primary then served stale reads and acknowledged commits. |
| If it also starts no earlier than the last acknowledgement | Not built. A stream starts at a segment boundary, so a copy from the same 16 MB passes. A standby with a replay backlog restarts earlier, and fails. |
| If its `xmin` feedback or its slot continues | Not built. A copy replays the same WAL and sends the same values, and a slot checks no identity. |
| If the origin can ask the server at the sender's address | Not built. The primary does not know the standby's port, and the origin would send its password to an address that no operator gave it. With a known port this is a listed standby. |
| **Never** | Chosen, as first built in 5a61cf7. |

No rule can do better from the primary alone. Stop a standby and copy its directory. Start one directory, and promote the other or delete it: the primary
receives the same bytes in both cases.

The first version of "never" was removed because every lost connection needed an operator, with no way out for a standby that the origins cannot reach.
Now `postgres exclude --permanent NAME` declares that no standby of that name is promoted, and `status --check` names it and `member add replica` as soon as
the standby appears. Disconnected records of one name merge, and one command takes several names. Senders that appear together may each be the
unlisted one, so their record is excluded only if all their names are.

An origin replaces the records only if none has changed since it loaded them. By reading, a paused origin could otherwise connect a record that the backup
origin had just disconnected.

The counts could also hide a disconnection. A record that shared its senders with a listed standby stayed connected if a copy attached within the same scan, or if the
listed one was unreachable when a sender ended.

## A copy at a listed URL

Promote a listed standby, move it, and start an older copy on its port: the copy's answer ended the origin's memory of the promotion, and the old primary
served again (`PromotionIT.refusesProbesAfterCopyTakesOverUrlOfPromotedStandby`). The origin now stores each promotion that it sees as a disconnected record
on the old primary. Rewinding that server removes the record with the rest of its timeline.

This does not cover a server that is promoted and replaced while no origin can reach it. An ordinary role can read nothing that survives a crash and
differs between two copies: the start time changes at each start, and `stats_reset` at each crash. Waiting for an operator after every restart of a listed
standby would leave no configuration that survives one. Listing a URL is therefore the operator's statement of identity.

## Polls that fail while rounds succeed

Only polls listed the WAL senders, and a failed poll counted as a recent observation. So the last list stayed in effect for any time.

| Option | Verdict |
|---|---|
| Refuse commits once the last successful poll is too old | A timer, and a single server would refuse commits whenever load delays its polls by a second. |
| A successful poll after every commit | Exact, but a further round trip for each commit. |
| **The round lists the senders** | Chosen. The round that precedes a receipt follows the commit. With no sender, or only attributed ones, no poll is needed. Otherwise a poll that starts afterwards decides, and its failure refuses. |

The round reads the senders only while `synchronous_standby_names` is empty. The change also closed the 0.2 s between two healthy polls.

A standby that is disconnected, or streams from a listed one that is silent, is still invisible. Refusing commits whenever a read replica is silent would cover the second case and never the first, so both are left to the assumption that a failover promotes only a standby that has confirmed every commit.

## Attachments between two polls

Only a replication slot keeps a trace. Recording every inactive slot would stop reads between `pg_basebackup --create-slot` and the standby's start,
and a slot's `xmin` is set only with `hot_standby_feedback`. So the origin records a slot whose position rose with no known client. It compares
positions in memory, and only on the primary, because a failover tool can advance copies of the slots on standbys.
