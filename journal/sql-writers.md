# The sale with SQL writers

## Problem

On `marketplace.json` at scale 0.5, the earlier release answered 95% of the sale's reads on time. In `all_failures`, writes timed out and visibility p99 was over 3.5 s. A SQL writer sends neither deletes nor values, so every write became a gap repair in a backlog, and then a miss.

All figures are from a 32-vCPU VM unless stated. They are single runs, except where three are named.

## The runner's servers

The table had 1.7 GB and the servers 2 GB of WAL, so checkpoints followed each other, and seven servers wrote to one disk. The checker's version query was planned at each transaction. We changed the sizes, moved the standbys to memory and made the query set-based, all at once. No write timed out afterwards. The next two changes were in the same runs, so the gain of each is not known.

## Deletes and repairs

Gap repairs took five sixths of the primary's read capacity although they read the origin's memory. They now have their own budget. While relays lag, the origin also sends each heartbeat's records with the message that nodes already use to share repairs. Sending always would make nodes apply every record twice.

At scale 0.15 on 12 saturated cores, both changes and [the fences](keyed-probes.md) together gave:

| | Before | After |
|---|---|---|
| `backlog`: repaired records a second | 2,994 | 105 |
| `backlog`: reads a second charged to the primary | 3,037 | 36 |
| `all_failures`: visibility p99, ms | 3,047 | 385 |

The share on time did not rise there, because the cores were the limit.

## New values

A miss cost 1.2 ms of CPU in PostgreSQL and its origin, because nearly each was a query of its own.

| Option | Why not, or why |
|---|---|
| The origin pushes the hot set | It does not know the hot set. We estimated that those keys cause under half of the misses. |
| Refresh every cached key | A key that is written but no longer read would cost reads forever. |
| **The owner refreshes hot keys and entries that have had a reader** | At most one wasted read follows a reader. The node has the read counts, and can use replicas. |

| Scale 0.5 | Without refreshes | With |
|---|---|---|
| On time: `sale`, `backlog`, `replica_lag`, % | 97.4, 96.7, 98.1 | 99.5, 99.2, 99.4 |
| Database reads per 1,000 keys | 33, 43, 47 | 53, 64, 62 |
| Cores of the standbys and their origins | 8.7, 8.3, 7.1 | 6.3, 6.7, 5.8 |

An earlier comparison of three runs each showed no gain: 66% to 87% without, and 75% to 92% with. Its host was contended, and probes and rounds were still slow. The gain therefore needs confirmation. A refresh of hot keys only was not measured.

## What limits it

In the sale, cores: the primary's backends 4.0, the clients' event loops 3.6, cache nodes 3.2, replay and replication 3.6, the standbys' backends 2.1, compilers 2.0, load generators and their SQL threads 2.3, the standbys' origins 1.3. The generators alone are 9 ms late at p99.9, so this machine cannot show 99.9% at scale 0.5.

The standbys' CPU rose to 10 cores in the last phases, and `zone_return` had a generator lateness of 795 ms. [main-job-profile.md](main-job-profile.md#the-return-of-a-zone) has the causes.

On the write ramp the primary uses about 2.7 times the CPU of the control: 12.2 against 4.5 cores at 37,500 rows a second. That includes rounds, reads after writes and the checker's version query. The step of 43,900 had 99.85% on time, and that of 51,400 had 99.99%.
