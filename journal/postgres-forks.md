# Keeping the caches across a PostgreSQL crash or promotion

## Problem

Every new history raised all versions and emptied every cache, although a crash loses nothing and a promotion only a suffix of the log.
A kept entry must have the version that a new read of its row gets, and a new write must not get the version of a lost one. A promoted
server takes plain SQL before any code of ours can move the sequence.

| Option | Verdict |
|---|---|
| Advance the sequence in the first round | Not built. Writes before that round, and transactions open during it, reuse lost numbers. The model's mutant `RAISE_STARTS_AT_FIRST_ROUND` shows it. |
| Renumber those writes in the round that lists them | Not built. The round would wait for writers' row locks. |
| Draw write numbers from the clock | Not built. Every write would then depend on a clock. |
| **Add an offset to all numbers from the last surviving batch on** | Chosen. Each batch draws one number, and a read looks its offset up in a short array. |

The cost: a write that survived without a position changes its version, so a condition from its receipt conflicts. After 1,000 forks
the arrays are folded and the caches start empty once.

Since a fork costs so little, every restart is now one. That deleted the evidence by which an origin told a clean restart from a restored copy.

## Results

`scripts/bench-failover --scale 0.1` on a 32-core VM, three alternating runs, with 1.2 million checked answers in each and no violation. The primary's
origin is killed with its server. Times run from the database accepting connections to the end of the last second under 99% on time, so they are upper
bounds. The VM's host was busy during the first pair.

| | Crash: back at 99% | Database reads per 1,000 keys | Promotion: back at 99% | Database reads per 1,000 keys |
|---|---|---|---|---|
| Empty caches (31cc311) | 4.84, 2.44, 1.49 s | 167-182 | Over 7.1, 2.26, 2.18 s | 214-229 |
| Forks (a116b2e) | 3.39, 2.44, 2.41 s | 19-24 | 1.20, 1.14, 1.11 s | 19-22 |

The expectation was that kept entries would remove the dip. They did not: one second after the crash still had only 27% to 40% on time.

## Skew in adopting the history

Counters sampled every 200 ms showed why. The server was back at 22.7 s, the clients were in the new history at 23.1 s, and a cache node only at
23.5 s. It refused 2,000 requests in between, and those reads went to a primary that was also working off the queued commits. Each process needed
one probe to notice the change and another to adopt it, at about 200 ms each on the cold origin.

A process now starts the adopting probe during the outage. In the simulator, over five outage lengths, the time from the first adoption to the last
fell from 100, 100, 400, 256 and 301 ms to 0, 0, 300, 100 and 0 ms. Serving hits across a fork would make the rest harmless. It was not built.

A second set of three alternating runs follows. Other changes landed between a116b2e and faaa62a, so only the simulator shows this one's own gain.

| | Crash: back at 99% | Its worst second | Promotion: back at 99% | Its worst second | Database reads per 1,000 keys |
|---|---|---|---|---|---|
| 31cc311 | 2.31, 2.48, 2.46 s | 31-38% | 2.19, 1.13, 2.17 s | 62-66% | 167-228 |
| faaa62a | 1.32, 1.34, 1.42 s | 78-85% | 1.14, 1.21, 1.17 s | 98-99% | 12-15 |

## Violations that were the checkers'

- The workload checker reported 6 violations of P4 on one row. A commit had run before the crash, and its retry got the receipt in the new history. The
  checker ordered it after a later write of the old one. It now orders a commit by the history in which it ran.
- The independent checker required every session to fail once. It now requires instead that all which a continuing session wrote and read is in the new history,
  with the same versions, and that a crash fails no session.

## Late SQL writes at the end of the flash sale

In one run of `flash_sale_sql.json`, only 54% of the writes in `recovery` were within 100 ms. A second run (31cc311, 4 cache nodes, 5% of the reads, a busy
machine) sampled `pg_stat_activity` ten times a second. Its `recovery` had 100%, and the stall came in the last 7 s of `all_failures`:

- The run's only checkpoint begins after about 220 s, when 1 GB of WAL has been written. Autovacuum ran just then, and with full-page images the WAL grew by 330 MB
  in 6 s, against 5 MB/s before. Six standbys copy that onto the same disk.
- A few seconds later WAL advanced by 1 to 4 MB/s. Of the 64 writer connections, 21 to 26 waited for the WAL write, and 28 to 40 for another writer's transaction.

So the writers waited for the disk. That the checkpoint stalled the disk is only likely: in a short run with no faults, a forced checkpoint and vacuum
reached 40 MB/s and delayed no write. The runner's settings were left as they are.
