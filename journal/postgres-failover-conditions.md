# The conditions of a PostgreSQL failover

Why each part of assumption A5 in [correctness](../docs/correctness.md#assumptions) remains.

**Statements without a trigger.** PostgreSQL runs a transaction's triggers at `PREPARE TRANSACTION`, and no user code at `COMMIT PREPARED`. The old primary cannot see the prepared rows either. It could only refuse the whole table while any prepared transaction is 5 s old, or forbid two-phase commit. DDL fires only event triggers, which an ordinary role cannot create. In both cases the origin keeps gathering evidence about every standby that it has seen, so the condition matters only for unseen and excluded copies, and behind a writer endpoint.

**A copy that starts without a promotion.** A disk snapshot that is started on a second host has the files, path and settings of a primary that was moved there, which must accept writes with no cluster running. A stamp with the port, the data directory or a file's change time was considered. It misses that snapshot, and blocks the application after a changed port or a restored volume. The original receives nothing from the copy.

**An excluded server.** Take two runs in which a standby and its origin lose contact with all other hosts. In one the primary has failed. In the other an operator excludes the standby, and the primary continues. They receive the same messages in both, so they confirm a promotion in both or in neither. Neither would end failovers without an operator. A majority of other nodes could arbitrate, but a deployment on two hosts has none. An origin that restarts after the exclusion and reaches no primary is in the same state; keeping its last answer on disk would cover only part of that.

**An endpoint that leads two origins to different servers.** The origin at the new server sees what it sees when the old host has failed, and must confirm it. The origin at the old server sees an ordinary primary with a stopped standby. It now refuses commits, because that standby flushes no more. Refusing reads too would stop them in every maintenance of a standby, and would still miss a platform that replicates below PostgreSQL.

**A standby behind an endpoint that has not caught up.** The primary cannot wait for a server that has not connected yet. Whether such a server is promoted is the platform's decision.
