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

From 2 to 7 s after SQL's return, 99.3% and 100% of reads took under 10 ms in the last two rows. The 25 reads were not sent because all 48 of the caller's threads were waiting; no read got an error in that event, and why they waited is not known.

The former design failed the first switchover of this test: reads and commits were still refused after 60 s, because the unlisted standby had reconnected.

## What failed

The first run reported hundreds of unsent reads in the first seconds of every scenario. redis-py loads the system's certificate authorities for each new connection, which occupied the caller's interpreter. They disappeared with an empty `SSL_CERT_FILE`.

The independent check reported 108 violations in one promotion with a running old primary. Its record ended the change of history at `pg_promote()`, while the old primary answers for up to 0.2 s longer and its successor accepts no write until it is confirmed. With that end 0.2 s later, the same record has none. The change now ends when the origins have seen the promotion.

## Not run

Six asynchronous standbys, and any load near the brief's. Without the strict mode, the switchovers and the primary's loss broke no promise, but their outages were not recorded.
