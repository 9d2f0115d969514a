# A stop record counted entries that the stop discarded

- **Found by:** an independent test of the stop records, by reading. It was reproduced with a blocked log thread inside one JVM, and not on separate processes.
- **How it showed:** a member restarted on an old disk and received the acknowledged write that it lacked. The leader stopped, and the member was restarted before it had written that entry. It and the third member, which lagged, then elected a leader without the write.
- **Cause:** a member leaves a stop record only once its log has reached the floor of its start-up gate. That check read the last entry in memory, and closing Ratis drops the queue of unwritten entries.
- **Fix:** the check reads the last applied entry, which is synced. A member that has claimed a record needs no check, because its floor came from its own files. The flush index would not do: until a queued truncation has run, it counts the replaced entries.
- **Test:** `StopRecordIT.memberThatStopsBeforeWritingItsRefillWaitsForBothMembers`.
- **Cost:** a member that stops before it has applied the entries that preceded its start waits for both other members.
