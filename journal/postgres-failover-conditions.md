# The conditions of a PostgreSQL failover

Why each part of assumption A5 in [correctness](../docs/correctness.md#assumptions) remains.

**Statements without a trigger.** PostgreSQL runs a transaction's triggers at `PREPARE TRANSACTION`, and no user code at `COMMIT PREPARED`. The old primary cannot see the prepared rows either. It could only refuse the whole table while any prepared transaction is 5 s old, or forbid two-phase commit. Either stops an application that never fails over, whenever its coordinator is slow. DDL fires only event triggers, which an ordinary role cannot create. A new partition inherits no `TRUNCATE` trigger, and only the event trigger can add one in the same transaction. In both cases the origin keeps gathering evidence about every standby that it has seen, so the condition matters only for unseen and excluded copies, and behind a writer endpoint.

**A copy that starts without a promotion.** A disk snapshot that is started on a second host has the files, path and settings of a primary that was moved there, which must accept writes with no cluster running. A stamp with the port, the data directory or a file's change time was considered. It misses that snapshot, and blocks the application after a changed port or a restored volume. The original receives nothing from the copy.

**An excluded server.** Take two runs in which a standby and its origin lose contact with all other hosts. In one the primary has failed. In the other an operator excludes the standby, and the primary continues. They receive the same messages in both, so they confirm a promotion in both or in neither. Neither would end failovers without an operator. A majority of other nodes could arbitrate, but a deployment on two hosts has none. The origin therefore uses every copy of the exclusion that it can reach: its own file, the other origins and all listed servers. Making `postgres exclude` wait for the standby's origin would disable the command in the case that it exists for, a lost host.

**A reverted failover.** A confirmed server that starts again has the files of a primary after a crash, and must serve while the primary that it replaced is down. If its host reaches no other, nothing shows that an operator has returned to the old primary. The origin reads that exclusion from the servers and from its file. It does not ask the other origins, which would cover more cases, but would add a timeout to each takeover from a silent origin. The confirmation and the exclusion run on different servers, possibly with no node running, so only their clocks order them. Refusing a server for every exclusion that it lacks would override an operator's confirmation of an excluded standby.

**A standby of a restored dump.** A dump or `pg_upgrade` changes the database's identity, and must not block writes. No code of ours runs in a restore, so the timeline of the new identity is first stored by a round. Until then, a promoted standby has the same data as a dump that was restored on a server with that timeline. A copy from before a table's installation has no trigger on it at all.

**An operator's confirmation.** It exists for the cases in which nothing can be verified, and for copies that do not replace the primary, so it must work while the old primary runs.

**An endpoint that leads two origins to different servers.** The origin at the new server sees what it sees when the old host has failed, and must confirm it. The origin at the old server sees an ordinary primary with a stopped standby. It now refuses commits, because that standby flushes no more. Refusing reads too would stop them in every maintenance of a standby, and would still miss a platform that replicates below PostgreSQL.

**A standby behind an endpoint that has not caught up.** The primary cannot wait for a server that has not connected yet. Whether such a server is promoted is the platform's decision. It is not confirmed if a reachable origin knows of a commit that it lacks. Otherwise it has the data of a standby whose primary committed nothing more. The same holds for a listed candidate that is rebuilt from a backup.

**Clocks with a writer endpoint.** The old and the new primary's origins share no server, and a cached DNS answer expires only with time. A lease is therefore the only order between them. It needs the clock rates that P2 already assumes, so it is part of A1 and A4.
