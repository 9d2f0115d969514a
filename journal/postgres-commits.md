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

## Measuring on a shared machine

PostgreSQL's child processes call `setsid()`. With Linux autogroups they therefore leave the scheduling group of the run
that started them, and a run with raised priority outranks its own database. Seven servers flushing to one disk also gave
a median commit of 30 ms at 600 writes a second, so the runner's standbys no longer use `fsync`.
