# Changes to the schema fencecache lowered versions or left answers stale

- **Found by:** a review of the PostgreSQL adapter; an independent test reproduced five kinds.
- **How it showed:** after `TRUNCATE fencecache.key_version` an outdated condition overwrote a newer write. Deleted outbox rows or a replaced trigger function gave stale reads without a limit.
- **Cause:** nothing watched the schema's own objects.
- **Fix:** statement triggers mark another program's `UPDATE`, `DELETE` or `TRUNCATE` of the log and version tables, and refuse those that would lose definitions or request ids. Nothing is served from a snapshot with a mark. Each round also compares the sequence with the last batch, and the functions and those triggers with the installer's. Any finding starts an unrelated history; altered definitions also stop service until `install` repairs them. Limits: a function or the sequence is checked per round, not per read, and an `INSERT` of forged rows, other than [by a restore](data-only-restore-stopped-reads.md), or a replacement of the checking functions themselves is not detected.
- **Test:** `OwnSchemaIT`.
- **Cost:** one catalog query per round, and one trigger condition per recorded row of a cached table. An idle round takes 0.57 ms instead of 0.30 ms on a shared machine. With all PostgreSQL fixes up to 483191e, `bench postgres --rows 100000 --runs 1 --seconds 2` on 32 vCPUs gives these medians of three runs, before and after: 16,887 and 15,237 reads a second from the primary, 7,683 and 7,173 commits, and 21,964 and 21,640 one-row SQL updates on 32 connections.
