# A file that PostgreSQL refused was partly imported

- **Found by:** an independent test of the operator's tools.
- **Symptom:** One bad cell left 4,000 rows committed, of which the error reported 1,000. From a CSV export, `jsonb` objects became strings and NULL became empty text.
- **Cause:** Validation did not know the table, and later batches were in flight at the failure.
- **Fix:** `WriteValidator` applies the rows in transactions that it rolls back, and gives the column types. Batches then commit one at a time, and a failure lists the outcome of each. A limit of 10,000 rows per transaction missed later unique violations. One transaction now covers the file, unless it blocks another session or a trigger slows it down. `UniqueIndexCheck` then hashes each row's unique index entries and replays each duplicate pair, so that PostgreSQL decides. Any other refusal that depends on the rows that were then rolled back, or on a concurrent change, still stops the import midway.
- **Test:** `TableImportIT`, `ImporterTest`.
- **Cost:** Each row is written twice, vacuum waits for the validation, and the command needs the database's URL. After a split validation, the file is read twice more, and a duplicate is refused even if the trigger of a third row would have resolved it. Only 100 duplicates per index are replayed.
- **Open:** no further fix was implemented. A trigger's refusal can depend on any earlier rows, so only one transaction with all of them finds it, and the validation splits just when that transaction would block others or fill the lock table. Exclusion constraints alone could be checked in a temporary copy of the table.
