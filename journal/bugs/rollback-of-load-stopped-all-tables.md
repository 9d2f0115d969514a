# The rollback of a large load stopped the calls of all tables

- **Found by:** a tester of the fixes to views and listings.
- **How it showed:** after the rollback of 3 million products with five listings, no probe succeeded for 6 s on a busy machine. A first fix left out a rollback to a savepoint, and one without another writer.
- **Cause:** the ranges of ended transactions included the aborted ones, so one round visited every dead row, for 0.18 s per million rows and listing. The outbox is read through the same ranges.
- **Fix for listings:** after about 16,000 writes, the trigger puts a transaction's changes into segments. Rounds and steps reach a segment only through its header, an ordinary change. Any rollback removes the headers with their changes, so a round visits one dead header per 8,000 later writes. After the rollback of 200,000 rows with eight listings, listing the changes took 481 ms of CPU before, and 9 ms with segments from the 2,000th write. This replaces the origin's poll for long transactions.
- **Fix for the outbox:** `list_ended_ranges` omits an aborted id that the previous batch lists as open. If 32 MiB of WAL have been written without a batch, the origin causes one.
- **Tests:** `ChangeSegmentIT`; `EndedRangesIT.readsNoWriteOfAbortedTransactionThatPreviousBatchLists` and `readsNoWriteOfLargeTransactionThatAbortedWithoutOtherWriter`.
- **Cost:** each write to a listing's table reads one setting. A single-row insert takes up to 7% more CPU, which is within the noise of a busy machine. In a segment, each write also fetches its headers, since any user can forge a setting. That adds a third to a bulk insert: 58 µs a row instead of 43 with one listing, and 166 instead of 127 with eight (medians of seven alternating runs). The upgrade rebuilds the index of `listing_change`.
- **Open:** `ROLLBACK TO SAVEPOINT` leaves dead outbox rows under a committed id, and one round visits them. A transaction records about 3 million at most. `test_listing_delays.py` has the expected failure.

| Option that was not built | Why |
|---|---|
| The status of every id in the ranges | An idle listing's ranges grow without limit, and a savepoint's rows have a committed id. |
| A bound on the visited rows | `LIMIT` counts only visible rows. |
| Counting the transaction's changes, and suspending the listing above 4,000 | The count's predicate lock would add serialization failures to large `SERIALIZABLE` transactions. A fetch of an own row by its id takes none. |
| Segments from the 2,000th write | Ordinary batches would pay for the fetch. |
| An insert of the header with `ON CONFLICT DO NOTHING` in place of the fetch | It costs about the same: 59 and 157 µs. |
| Trusting the setting | It costs only 46 and 131 µs, but a writer could hide its changes from the listing. |
| Segments in the outbox | Its index `outbox_order` also serves each commit's lookup of its own writes, and the cursors of pages and of the cleanup. All would have to merge two orders, on the hottest paths. |
| A batch for each transaction that is open for 0.5 s | It needs a poll of `pg_stat_activity`, and time says nothing about size. |
