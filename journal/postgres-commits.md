# The rate of API commits on PostgreSQL

The goal is 25,000 rows a second. These runs had single-row transactions of about 1 KiB, half of them Zipf-distributed,
so that the hottest key took about 900 writes a second. PostgreSQL 15, one standby and the cluster shared 16 cores of a
busy machine. The table has one run per version, so small differences mean nothing.

| Version | SQL time per row | Within 100 ms at 18,000/s | At 25,000/s |
|---|---|---|---|
| A PL/pgSQL call per transaction with a dynamic statement per row; groups start 1 ms after a commit arrives | 200 µs | 34% | About 20% fail |
| One statement per table and group; a repeated key needs another call; groups at most every 8 ms | 83 µs, and 530 µs per repeated key | 89% | 18% fail |
| A repeated key is another statement in the same call; one-row statements plan no join; 12 groups in flight instead of 8 | 82 µs, and 225 µs per repeated key | 99.9% | No failure for 20 s, then 7% fail |

A prepared `UPDATE` with the trigger takes 30 µs, which is the floor. A later run of the last version, at a load
average near 300, had 35% within 100 ms at 18,000/s and 44% failures at 25,000/s; with uniform keys it had none.

The second version was a half-wrong guess. It cut the average cost by more than half and gained almost nothing at
25,000/s, because writes to one key are serial and it had made those more than twice as slow. The hottest keys' backlog
then filled the queue for all.

Merging repeated writes of a key into the last one would remove that limit. It was not done, because the user's
constraints and triggers would not see the others.

## Hot keys in one group

A group took the oldest commits whose keys were free. When a group with hot keys finished, the commits waiting for those keys
were the oldest, so they all entered the next group together. Groups are now formed several at a time, and a new key goes to
the smallest.

On 6 saturated cores, that change and the [cheaper trigger](postgres-trigger.md) together cut the failures at 25,000 skewed rows a
second from 23% to 2.4%, and raised the share within 100 ms at 18,000 from 9% to 98% (one run each). They were not measured
apart. On an idle 32-core machine that rate then held with a p99 of 45 ms, on 7 cores in all. The earlier code was not run there,
so part of its miss may have been the machine's.

A profile at saturation shows no single cost left: the user's own `UPDATE` with the trigger's call takes 36% of the SQL time, the
trigger's statement 20%, the request ids 12%, looking up the write numbers 5% and planning 4%.

## Hot keys while the standbys lag

In the flash sale, `all_failures` had only 90.6% of writes within 100 ms. The first guess was the 20 restarting cache nodes, but
`cache_restart` had 100%. An earlier report showed where the late writes were: 30% of the edits of hot keys, and 2% of the uniform ones.

With `hot_standby_feedback`, a standby that lags 8 s keeps the primary from pruning row versions, and each write walks the versions of its key.
In `pg_stat_statements`, a one-row `UPDATE` of a repeated key went from 72 buffers and 0.14 ms to 904 buffers and 1.3 ms. At 2,500 rows a second,
the groups then ran for 0.87 s in each second. That is little for 12 connections, but the hot keys used only one: a second group
was formed only above 96 ready rows, so all the keys that waited for a slow group entered the next one together.

There is now also one group per 16 ms that the oldest ready commit has waited. Alternating runs on 6 cores, with 4,275 rows a second and one
standby 8 s behind:

| | Within 100 ms | p99 | Groups in 22 s |
|---|---|---|---|
| Before | 99.3%, 96.9%, 96.4% | 91, 139, 157 ms | 2,660-2,679 |
| After | 100%, 99.998%, 99.6% | 48, 50, 63 ms | 3,172-3,279 |

The writes to the single hottest key remain serial, and their cost grows with the square of its rate.

## A version that was too low

Reading the code for bulk writes showed a race. A commit read its table's version offset, a round raised the offset, and the
commit's final fingerprint check then passed against the new fingerprint. Its receipt, and the fill made from it, had a version
below one that readers had already seen. A commit now takes a shared lock at its end and compares the offsets, and a round that
raises them takes its snapshot under that lock. `CommitIT` holds a commit open across such a change.

## Measuring on a shared machine

PostgreSQL's child processes call `setsid()`. With Linux autogroups they therefore leave the scheduling group of the run
that started them, and a run with raised priority outranks its own database. Seven servers flushing to one disk also gave
a median commit of 30 ms at 600 writes a second, so the runner's standbys no longer use `fsync`.

On an idle machine the flash sale still missed narrowly: `cache_restart` had 99.898% of reads on time, and `hot_keys` 99.82% of
writes. Commits stalled for 80 ms about every 2.7 s, and the load generators for 20 ms at the same moments. That period fits one 16 MB
WAL segment, which all seven new servers zero-filled at once. With 2 MB segments, and no zero fill on the standbys, the stalls ended
and every target phase reached 99.99%. This changed the runner's servers, not the cache.

With 2 MB segments, the verification after each commit and the new grouping (80d0f70), two runs on 14 cores of a shared machine no longer held
25,000 rows a second on time: 97.9% with skewed keys in both, and 89.7% and 87.0% with uniform keys. Both were late at seconds 30 to 32, 64 to 68, 73 and 97,
and the p50 stayed under 31 ms, so the cause is periodic work and not only other jobs. Checkpoints and the creation of WAL segments are the guess; neither
was confirmed. On 6 saturated cores, the verification alone did not lower the rate (160,162 of 750,000 commits refused, against 197,460 without it; one run each).

On an idle machine the same code was as late, and 16 MB segments removed most of it ([figures](benchmarks-31cc311.md#write-rate)). The new grouping did not
carry over from its reduced workload: the full flash sale's `all_failures` had 87.8% of writes on time, against 90.6% before, on a VM that waited for its host.
