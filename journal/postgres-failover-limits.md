# Failover faults that have no complete fix

Each argument names two runs that look the same to fencecache and need different answers.

## The old primary keeps running

In one run a standby is stopped. In the other it is promoted behind a partition, and the application writes to it. The old primary and its origins see the same. The first run must serve reads, and the second must not.

The successor can refuse instead, which is `manual`. That needs code on the successor which knows of the promotion. DDL, `COMMIT PREPARED` and a partition's `TRUNCATE` run no such code, a copy from before the installation has none, and a copy that starts without a promotion has the same files as a restarted primary.

Narrowed: a primary that was [made read-only](bugs/read-only-primary-answered-probes.md) is refused. That depends on no standby.

## A replaced primary returns, or an endpoint moves for some hosts

An origin that never saw the successor has seen only a primary's restart. Storing the observation would help only origins that made it, and an origin may come back with an empty disk. Asking the other origins makes reads depend on them, or proves nothing while they are cut off.

Narrowed by [terms](postgres-terms.md): an origin that has seen the successor stores that in the replaced server at its first poll of it. Two cases remain. Every origin that saw the successor has restarted, or cannot reach the server. Or another origin or a command reaches the server before that poll. Waiting for the other origins would delay each reboot's recovery by a timeout, and still prove nothing.

## A failover promotes a standby that lacks commits

A standby that is disconnected and unlisted leaves no trace on the primary, so the origin acknowledges commits as it must on a server without standbys. By the time of the promotion they are gone.

Origins could compare the successor's head with the highest acknowledged position, and refuse it. That saves no commit unless the old primary can be recovered, does not stop the application's SQL, and makes each lossy `fenced` failover wait for an operator. Sessions that saw a lost commit already fail.

## A program toggles `relhastriggers` after `trust_catalog()`

Turning the flag off and on between two rounds leaves a new version of the table's catalog row with the same contents, and no outbox row. So does a `GRANT` that is revoked again, or repeated. By default both invalidate the table. `trust_catalog()` is the statement that only the second occurs. [No other evidence](postgres-unseen-changes.md) tells them apart in time.

## A version repeats after a dump's restore

The restored database has no record of the versions after the dump, and every process that saw them can be gone. It starts above both the dump's versions and the clock in microseconds. A lost history was above the clock too if it had had a restart or a failover, each of which adds 2^32 and the server's uptime. A repeat needs the two offsets to differ by exactly the difference of two write numbers of one key. A random offset would be no proof either, and versions must rise.
