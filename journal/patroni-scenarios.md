# Availability under Patroni

## Problem

Tests on one host had hidden the worst outage of the former failover design, because an origin could read a stopped standby's data directory. The new design needed a test with separate hosts, whose author had not written the mechanism.

## Method

`scripts/test --slow test_patroni.py` gives each host its own network and PID namespace. Neighbor entries are permanent and a lost host's link is deleted first, so peers see only timeouts. There are three listed members and one unlisted, on PostgreSQL 15 and Patroni 3.0.2, with `ttl=20`, `loop_wait=2` and `synchronous_mode_strict`. Open-loop callers send 150 reads/s through two gateways with TLS, and 20/s each of commits, SQL on a cached table and SQL on an uncached one.

The figures are from one run, with five clusters at once on a 32-core VM. Each is the longest interval without a success, in seconds. The 83,902 calls broke no promise.

| Event | Failed reads | Commits | Cached SQL | Uncached SQL |
|---|---|---|---|---|
| An asynchronous or unlisted standby stops, is rebuilt, vanishes or returns | 0 | 0.1 | 0.1 | 0.1 |
| The synchronous standby is rebuilt | 0 | 1.8 | 1.8 | 1.8 |
| The synchronous standby vanishes | 0 | 21.6 | 21.5 | 21.5 |
| Switchover, twice | 0 | 8.2, 3.2 | 8.2, 3.1 | 8.1, 3.1 |
| Switchover and switchback with a standby down | 25 not sent, 0 | 3.2, 3.1 | 3.1, 3.1 | 3.1, 3.1 |
| The primary's host is lost | From 4.3 s to 21.3 s | 23.0 | 23.0 | 23.0 |
| The primary's host is disconnected | From 4.2 s to 21.8 s | 23.5 | 23.5 | 23.5 |

From 2 to 7 s after SQL's return, 99.3% and 100% of reads took under 10 ms in the last two rows. The 25 reads were not sent because all 48 of the caller's threads were waiting; no read got an error in that event. [The causes](#unsent-reads) were found later.

The former design failed the first switchover of this test: reads and commits were still refused after 60 s, because the unlisted standby had reconnected.

## What failed

The first run reported hundreds of unsent reads in the first seconds of every scenario. redis-py loads the system's certificate authorities for each new connection, which occupied the caller's interpreter. They disappeared with an empty `SSL_CERT_FILE`.

The independent check reported 108 violations in one promotion with a running old primary. Its record ended the change of history at `pg_promote()`, while the old primary answers for up to 0.2 s longer and its successor accepts no write until it is confirmed. With that end 0.2 s later, the same record has none. The change now ends when the origins have seen the promotion.

## Without the strict mode

These runs shared 20 cores with a load average of 40 to 130, so their shares of reads within 10 ms mean nothing. No run broke a promise. Seconds without a success:

| Event | Read errors | Commits | Commits with `never_promoted` | Uncached SQL |
|---|---|---|---|---|
| Switchover, also with a standby down | 0 | 4.2 to 4.6 | 1.5 to 2.2 | 1.1 to 1.2 |
| The synchronous standby vanishes | 0 | 21.0 | 20.3, 21.3 | 20.3 to 21.1 |
| The primary's host is lost or disconnected | From about 4 s until SQL is back | 24.8, 29.0 | 22.0, 22.4 | 21.3 to 22.0 |

The tests had lacked the recipe's `never_promoted`, without which commits wait until Patroni has set `synchronous_standby_names` on the new primary.

## Unsent reads

The caller has 48 threads for 150 reads a second, so it drops reads once they take 0.3 s. There were three causes.

| Cause | Evidence | Change |
|---|---|---|
| After a failover, clients sent no miss to the first server, whose origin is not listed as a replica. With the other standby down, misses waited for the new primary. | In a switchover with a standby down, exactly 48 reads started from 0.1 to 1.0 s and ended when SQL returned. About 47 reads a second are misses. | That origin takes the promoted replica's reads. The four such switchovers afterwards had no unsent read, and one read over 0.25 s. |
| A short delay made every thread open a TLS connection. | Opening 48 takes 0.3 to 1.2 s, as long as those reads took. | The caller opens its pools first. |
| All hosts were in one session, and Linux divided the busy machine's CPU time by session. | Reads were slow for many seconds without any fault. | Each process has its own session. |

Two of twelve tests failed for unsent reads before these changes, and one of them again before the last. Both then passed once. One of the eight later switchovers still had 48 unsent reads, with all standbys running and a load average over 100. That one is not explained.

## Six asynchronous standbys

`workloads/postgres_standby_faults.json` at scale 0.25, with 4 cache nodes and 4 clients on 12 otherwise idle cores: 100,000 keys/s and 1,500 row writes/s in plain SQL. One run, without an error in a scored phase or a violation in 9.1 million answers.

| Fault | On time while the standbys are away | Worst second after their return |
|---|---|---|
| All six pause for 8 s | 99.1 to 100% | 83% |
| All six are killed for 5 s | 100%, after 81% in the second of the kill | 89% |
| Three hosts are lost for 8 s | 99.6 to 100% | 86% |

The former design once fell to 44% after such a return. That run's logs are gone and this one did not reproduce it, so its cause is not proven. The dips here coincide with a shortage of CPU time, when the standbys replay their backlog and six new JVMs compile on the clients' cores: the generators themselves ran up to 36 ms late, against at most 14 ms while the standbys were away. Separate machines would show whether anything remains.

## Not run

Patroni under any load near the brief's, and 99% of reads on time within 2 s of a failover on an idle machine with the present code.
