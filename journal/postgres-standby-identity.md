# Which receiver of WAL is a standby, and which standby

## The problem

Two set-ups acknowledged commits that a failover then lost.

- With `synchronous_standby_names` empty, commits need every streaming standby to be a listed, unpromotable one. The origin compared two counts. A listed standby that was silent, or that streamed from the unlisted one, made up for it.
- With `'*'`, a logical subscriber ended the wait while the standby was down, and its flush position passed the check.

## Options for the first

PostgreSQL gives the two ends of a replication connection no common identifier.

| Option | Result |
|---|---|
| Drop the exemption of unpromotable standbys | Exact, and no code. It refuses commits in every deployment with such a standby, which worked before. |
| `application_name` | The default is the same for all standbys: `walreceiver`, or Debian's `15/main`. |
| The slot's name | Optional, and an intermediate standby can have a slot of the same name. |
| Count only standbys that answer | A silent standby stops commits until `wal_sender_timeout`. |
| Remember the senders once the counts are equal | The polls of the two ends race. A standby that has just stopped would cover the unlisted one for ever. |
| A sender must be older than the standby's last message | An unlisted standby that connected first passes. |
| **A receiver with messages from before and after a scan has its sender in that scan** | Chosen. All three times are on the sending server's clock. |

An idle server sends no message for 30 s, so the origin writes one WAL record per poll while a proof lacks only messages. Commits wait for the proof, which takes two or three polls.

A standby names its upstream only by `sender_host` and `sender_port`. They are compared with the listed URL and with `inet_server_addr()`, without DNS. An address that does not match refuses commits, and the error says so.

Nothing can see an unlisted standby that is disconnected, or that streams from a silent one.

## The second

The barrier now counts the senders that have flushed the round, and needs as many as the setting does. One that replays no WAL counts only if the setting has its name: a backup server is a legitimate synchronous receiver, but `*` is no statement about it. If a subscriber overtakes the standby, the barrier reads the positions again for up to 127 ms.

Without `pg_read_all_stats` the positions are hidden, and the check had passed on any sender. Comparing the senders before and after the wait leaves a race, and recognizes backup tools only by name. Such a role now commits only without standbys, or with `postgres.asynchronous_standbys`. Earlier releases required the grant too.
