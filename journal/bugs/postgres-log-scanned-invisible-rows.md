# Rounds and the cleanup scanned outbox rows that they could not use

- **Found by:** a review, as siblings of an open load that stalled listings.
- **How it showed:** a round, its pages and the cleanup visited every row of an open bulk transaction once a later one had committed. After a restart or takeover, the cleanup visited every dead row that an old snapshot kept. Each scan can exceed the 15 s timeout, and then starts again.
- **Cause:** `list_writes` filtered one range of transaction ids by visibility. The cleanup's cursor was in one origin's memory.
- **Fix:** `list_writes` scans only the ranges of ids that have ended, so an open transaction needs no batch either. The cursor is a row, which commits with each deletion and survives a fork.
- **Tests:** `WriteNumberIT.visitsNoRowOfOpenTransactionInRoundOrCleanup`, and `visitsNoEarlierDeadRowWhileOldTransactionIsOpen`, which no longer passes a cursor.
