# A deferred trigger saw deferred foreign keys as immediate

- **Found by:** a review of the commit path.
- **Symptom:** a commit was rejected if its deferred trigger inserted a child before its parent.
- **Cause:** `SET CONSTRAINTS ALL IMMEDIATE` runs the deferred triggers, so that the receipt has the final versions.
- **Fix:** the constraint triggers run first, by name. Still open: a deferred trigger that another one fires runs after that statement, not after the whole trigger.
- **Test:** `UserTriggerIT.keepsForeignKeyDeferredInDeferredTrigger`.
- **Cost:** one scan of `pg_trigger` for a commit that runs alone, not measured.
