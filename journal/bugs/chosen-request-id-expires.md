# A chosen request id commits again after 10 minutes

- **Found by:** a review of the documented limits.
- **Symptom:** A repeat after the id has expired is a new commit. For generated ids, the guard against that needed a client clock that was at most 4 s ahead.
- **Cause:** No database can keep all ids for ever.
- **Fix (partial):** Both databases refuse a repeat of a dropped generated id without comparing clocks ([store](restart-forgets-dropped-request-ids.md), [PostgreSQL](postgres-attempt-outlived-request-id.md)). A chosen id carries no time, so after its expiry it cannot be told from a new one. The manual promises 10 minutes.
- **Test:** `RequestHistoryTest.refusesRepeatOfDroppedGeneratedIdWithAnyClientClock`, `CommitAttemptIT.refusesRepeatOfForgottenGeneratedId`.
