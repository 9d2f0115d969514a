# Commits shared the time of a default `'now'::text::timestamp`

- **Found by:** a review of the PostgreSQL fixes.
- **Symptom:** rows of different commits got the same time.
- **Cause:** a cast through text has no function in its parse tree, so the table counted as shareable.
- **Fix:** such a cast to a date or time type needs a transaction of its own.
- **Test:** `UserTriggerIT.givesEachCommitItsOwnTransactionIfSchemaCanTell`.
- **Cost:** such a table has the commit rate of one with `DEFAULT now()`.
