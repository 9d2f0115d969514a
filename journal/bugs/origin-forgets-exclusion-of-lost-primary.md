# An origin confirmed a server whose exclusion had not reached it

- **Found by:** a documented limit.
- **Symptom:** A standby stopped streaming and was excluded. Once the primary was unreachable, its origin confirmed its promotion.
- **Cause:** The origin asked the old primary only after the promotion.
- **Fix:** Each origin reads the primary's exclusions with every poll, and keeps the last answer with its LSN. A server that has replayed that LSN decides from its own data. An origin that never saw the exclusion [cannot know of it](../postgres-failover-conditions.md).
- **Test:** `ConfirmationIT.confirmsNoServerWhoseExclusionOnlyItsOriginHasSeen`.
- **Cost:** Four more queries per second and origin on the primary.
