# Where uncached prefixes live

## Problem

A key under `uncached_prefixes`, such as a stock count, must never come from a cache. The prefixes were part of the member list, which is a database row, so a restore or a reinstallation could cancel one. Four rounds of fixes added sources: the origin's file, its peers' files, a file of retained prefixes in each origin's directory, and a list of removed prefixes that counted only for the same signing secret and `cluster_id`. Two expected failures remained, and the merge took about 90 lines of `MembershipPublisher`.

The cause was that a publication could put a prefix into the database and nowhere else, and that a removal was a record in the same restorable row.

## Options

| Option | Result |
|---|---|
| Keep the retained file, and report an error after a publication that only the row has | The prefix applies at once, but the operator can ignore the error, and the four sources stay. |
| Prefixes only in the origins' files | A backup that is restored into a new cluster would lose them. |
| **The union of the row and the primary's file; a publication requires every origin's file to have the prefix** | Chosen. Losing a prefix now takes both an old backup and old configuration files, which is the operator's own change of the configuration. |

Origins reread their file when `config publish` asks them to. Polling the file was rejected: it costs wake-ups, and a half-edited file would take effect without a command.

An origin that does not answer blocks only a prefix that the row lacks. Otherwise `member replace` of a dead origin could never be published.

## Cost

Adding a prefix on several hosts takes one more step, copying the file. A removal needs the same step. An origin that finds the old retained file with a prefix that its configuration lacks refuses to start, because that file can be the prefix's last record.

Clients used to merge the prefixes of a watched member list with those of probes. They now take them only from probes, since no cached answer is accepted without one. So `Membership` and `ReadPolicy` are separate types.
