# Tokens for reads that the cache has not covered

A cookie that only requests a probe keeps a user from going backward within one history. It cannot reveal a loss. That needs a position, and a hit must be able to check it without a database connection.

## The fallback

`export_token` returns the last batch's history and position. If every recorded write is in a batch, that is an ordinary token.

Otherwise the read may have shown commits without a position. The token then also has a **covering position**, by which a batch must include them. That is the next position, or 656 later if a round holds the log's lock, since that round's snapshot can be older than the read. That distance is the sum of a batch's limits on pages and prefixes.

The reader verifies such a token with a new probe. It survives if only restarts have followed, or if the fork is at or after the covering position. This is the rule of `CommitBound`.

The covering position is stored as a key hash with distance 0, which `summarize` never emits. So the format keeps its version, and an older gateway reads the token as an ordinary one.

## The model

`model/fallback_tokens.pml` found no counterexample, also with 4 batches (10,095,842 states). With 4 batches and 3 faults, the search reached the memory limit after 34 million states without one.

A round that is running during the read usually commits after the read's commits, so a standby with its batch has them too. The distance matters only if the round has written its commit record and is not yet visible, as during its flush. The model therefore lets a batch precede, in the WAL, any commit outside its snapshot.

## Options that failed

| Option | Why not |
|---|---|
| An ordinary token with a position beyond the last batch | A plain restart forks at the last batch, and would be reported as a loss. |
| The timeline and WAL position in a cookie | Only the database can check them. |
| Trust `synchronous_standby_names` | A transaction can opt out, and a restored copy or an asynchronous standby can become the primary. |
| Every commit cookie names the history, and any promotion is reported | Nothing bounds what a stream or a running request reads later. Each user whose last response wrote or was streamed would get 503 after a lossless failover, even days later. |
| Probe after each write | A write would wait for the cache. |

## What stays open

The fallback can read an unflushed commit, whose loss in a crash counts as a restart. It cannot force a flush, because its transaction rolls back. Waiting for the WAL writer would add up to three times `wal_writer_delay` to a read, and nothing bounds the wait for records of open transactions.

A streamed body can show a commit that follows the headers, and no cookie can bound its position. The only sound rule is the fourth option above. The same holds for an edit that no probe has followed. [The manual](../docs/user-sessions.md#lost-commits) lists all conditions.

`export_token` sees the outbox, bulk writes and the listings' queue. It does not see a migration or `TRUNCATE` that no round has recorded.

A lossless promotion is reported if the cluster had not reached the covering position, which includes a restart followed by a promotion. The lineage keeps only the lowest fork of each ancestor.
