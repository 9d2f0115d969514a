# A deferred trigger saw deferred foreign keys as immediate

- **Found by:** a review of the commit path.
- **Symptom:** a commit was rejected if its deferred trigger inserted a child before its parent.
- **Cause:** `SET CONSTRAINTS ALL IMMEDIATE` runs the deferred triggers, so that the receipt has the final versions.
- **Fix:** the constraint triggers run first, by name. That alone ran a deferred trigger that another one fires too early. So an event of our own precedes theirs and defers them again, and the commit repeats this until no trigger writes. A trigger whose name an immediate constraint of its schema shares cannot be deferred again.
- **Test:** `UserTriggerIT.keepsForeignKeyDeferredInDeferredTrigger`, `runsNestedDeferredTriggersInOrderOfPlainCommit`.
- **Cost:** one scan of `pg_trigger` for a commit that runs alone, not measured.
