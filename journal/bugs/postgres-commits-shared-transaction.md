# Commits of different callers shared a PostgreSQL transaction

- **Found by:** an independent test of commits on PostgreSQL.
- **How it showed:** 400 acknowledged deposits left a balance of about 100, because a trigger's row lock excluded no one. Commits also bypassed a deferred foreign key, got another caller's version, and saw another's transaction-local setting.
- **Cause:** the origin grouped any commits, and checked only whether a trigger had rewritten one of the group's keys.
- **Fix:** `sharing.sql` reads the catalog before a group's writes, and again under their locks. Commits run alone if a written table, a partition or the target of a cascade has a trigger, a rule, a deferrable constraint, or a default or check that can depend on the transaction, such as `now()`.
- **Test:** `CommitDifferentialIT` and `UserTriggerIT.givesEachCommitItsOwnTransactionIfSchemaCanTell`.
- **Cost:** `redis-benchmark -c 512 -n 30000 -r 100000 DB.PUT TABLE:__rand_int__ '{"v":1}'` through one gateway, with PostgreSQL 15 and everything else on one idle 32-core AMD EPYC machine. Commits a second, as the median and range of three runs:

| Table | Before | After |
|---|---|---|
| Primary key only | 12,600 (11,100-13,700) | 12,300 (11,800-13,100) |
| A second unique index | 13,100 (12,300-13,500) | 8,400 (7,700-8,500) |
| `DEFAULT now()` | 13,200 (10,800-13,200) | 3,200 (2,900-3,300) |

With one statement per write, a transaction of 10,000 rows took over 3 s instead of 1 s. On tables without triggers or rules, a run of 200 or more writes therefore tries shared statements first, and keeps the result if the rows were written in order. That restored about 1 s for pure inserts or updates.
