# A writer with a fast clock keeps other clients' outcomes unknown

This bug is open.

- **Found by:** a tester of the core.
- **How it showed:** one Java writer's clock was 630 s fast. Another client repeated a transaction that the network had dropped 9 s earlier, and got `CommitOutcomeUnknownException` instead of `CommitCancelledException`.
- **Cause:** the database remembers the seconds in which its dropped request ids were generated, by their writers' clocks. The fast writer's range comes to include the present.
- **Why it is open:** the repeat would have to carry the first call's start position, and the database compare that with the last dropped id's position. A repeat now carries its own start, which proves nothing, so the two need different request kinds. The store's members replay that kind from their log, so it needs a new log format. Keeping such ids for longer instead would let one client's clock decide the store's memory.
- **Test:** `test_repeat_is_cancelled_although_another_writer_has_fast_clock` is expected to fail. It sets the range in PostgreSQL directly, since ids take 10 minutes to expire.
