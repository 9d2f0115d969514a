# A commit replaced the `lastval()` of an application's trigger

- **Found by:** an independent test of the clients.
- **How it showed:** a trigger inserted into a second cached table and stored `lastval()`, which was a write number.
- **Cause:** commits drew write numbers with `nextval`, for each recorded row and before each statement.
- **Fix:** they take odd numbers as plain SQL does, but count on after their own writes too. A statement has written a key if that key's number has risen.
- **Test:** `UserTriggerIT.keepsLastvalForTriggersOfSameAndLaterWrite`.
- **Cost:** one more index lookup per write after a transaction's first statement.
