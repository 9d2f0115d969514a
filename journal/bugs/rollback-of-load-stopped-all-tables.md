# The rollback of a large load stopped the calls of all tables

- **Found by:** a tester of the fixes to views and listings.
- **How it showed:** after the rollback of 3 million products with five listings, no probe succeeded for 6 s on a busy machine.
- **Cause:** the ranges of ended transactions included the aborted ones, so one round visited every dead row, for 0.18 s per million. The outbox is read through the same ranges.
- **Fix:** `list_ended_ranges` omits an aborted id that the earlier snapshot lists as open. An idle listing's snapshot is too old for that, so the origin advances it while a transaction is open for over 0.5 s. A round still visits the changes of a transaction that aborts within about 1.5 s.
- **Test:** `EndedRangesIT.readsNoQueuedChangeOfLongTransactionThatAborted`, `advancesSnapshotPastNoCommittedChange`, `readsNoWriteOfAbortedTransactionThatPreviousBatchLists`.
- **Cost:** one `pg_xact_status` for each listed id that has ended. With a listing installed, two queries a second; each replaces one row per idle listing if a new long transaction is open.
- **Open:** `ROLLBACK TO SAVEPOINT` leaves dead rows under a committed id. The outbox's dead rows are visited if no batch was appended while their transaction was open. Both have an expected failure in `test_listing_delays.py`.

| Option that was not built | Why |
|---|---|
| The status of every id in the ranges | An idle listing's ranges grow without limit. |
| A bound on the visited rows | `LIMIT` counts only visible rows. |
| An empty step in place of `advance_listing_snapshots` | It locks the listing's tables, so a long migration would suspend the listing. |
| The trigger indexes a large transaction's later rows apart from the ranges | It would also cover both open cases, but needs a counter per transaction in every writer. |
