# Keeping a directory from another life out of the primary group

## Problem

The start-up gate assumes that an old disk holds a prefix of the group's past. A directory from before the
cluster was recreated or restored does not. With a higher term and a snapshot it won the election and
overwrote both intact members: 20 of 20 acknowledged writes were lost. Equal terms and indexes with different
contents are possible too, and Raft cannot notice those.

## Options

| Option | Result |
|---|---|
| A cluster id, created with the first entry and changed by `restore` | Misses a restore by hand: both branches have the same id. |
| Compare the history ids of the state | A member knows its own only as far as it has applied its log, and the end of the log needs a leader first. |
| Count each member's starts | Both branches count to the same number (the model's mutant `START_ID_IS_COUNTER`). |
| Keep only the latest random start id, and follow the majority | Two old disks would outvote the intact one, and copies taken in turn would never start. |
| Keep a list of random start ids (chosen) | Tells "older" from "diverged", and does not depend on the log's format. It costs two synced files per start. |

A directory from before its member's last start is now always refilled, even if it is a true prefix. A copy taken
while the members ran looks exactly like one that went on into an abandoned branch.

**Wrong guess:** that a directory without a start record could count as having an empty one. At the first
start after an upgrade, a foreign directory with a record would then have outdated both intact ones. Its history
id now stands in.

The first model also explored the earlier life, and passed 24 million states without finishing. It now begins
with any directory that such a life can leave, and has 1.7 million.

## Damaged files

Ratis computes a snapshot's MD5 while it sends the file, so it passed a flipped bit on, and the follower exited at
every start. Verifying the whole file at either end would take seconds for each attempt, which is longer than a call's timeout.
The leader now builds the chunks from verified frames. That also closes the file of an abandoned transfer, which
Ratis left to the collector, 50 times a second while a follower refused.

A running leader repairs itself from memory instead of discarding its data: the follower that it is refilling has
none, so only one copy would remain.

`raft-meta.conf` has no checksum, and a flipped bit in it would rename a member. It only repeats the configuration, so
it is deleted at each start. Errors inside Ratis, such as a deleted open segment, end in a restart within the
process, because `up` restarts no process.
