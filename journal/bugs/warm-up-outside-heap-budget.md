# The failover warm-up was in no memory budget

- **Found by:** a review of the store.
- **Symptom:** None was observed. By computation, a follower with a nearly full heap had no room for the warm-up's 100 MiB.
- **Cause:** The warm-up checked the size of the heap, and not how much of it was in use.
- **Fix:** It reserves 128 MiB of the member's spare memory, and waits while there is less.
- **Test:** `GroupMemberTest.reservesOnlySpareMemory` covers the reservation, but not its use by the warm-up.
- **Cost:** A follower without spare memory runs its first election on code that is not compiled yet.
