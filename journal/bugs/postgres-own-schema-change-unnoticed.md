# Changes to the schema fencecache lowered versions or left answers stale

- **Found by:** a review of the PostgreSQL adapter; an independent test reproduced five kinds.
- **How it showed:** after `TRUNCATE fencecache.key_version` an outdated condition overwrote a newer write. Deleted outbox rows or a replaced trigger function gave stale reads without a limit.
- **Cause:** nothing watched the schema's own objects.
- **Fix:** statement triggers mark another program's `UPDATE`, `DELETE` or `TRUNCATE` of the log and version tables, and refuse those that would lose definitions or request ids. Nothing is served from a snapshot with a mark. Each round also compares the sequence with the last batch, and the functions and those triggers with the installer's. Any finding starts an unrelated history; altered definitions also stop service until `install` repairs them. Limits: a function or the sequence is checked per round, not per read, and an `INSERT` of forged rows or a replacement of the checking functions themselves is not detected.
- **Test:** `OwnSchemaIT`.
- **Cost:** one catalog query per round, and one trigger condition per recorded row of a cached table.
