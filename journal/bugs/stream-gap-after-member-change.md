# A cache node served overwritten rows after a member change and a database restart

- **Found by:** an independent test of the core.
- **How it showed:** a node lost slots while it copied them, and got them back while the database restarted. 48 s after their commits, 427 of 2,000 rows had the old value, with a reported age of 76 ms.
- **Cause:** `StreamFollower` kept the position of the previous slot set until the new subscription's first batch. A new history in between resumed the new slots from that position, and the next batch advanced their much older streams over the gap. Continuity was checked per subscription, never per slot. The old streams existed because `PeerRefill` went on copying slots that the node had dropped.
- **Fix:** each batch starts a new stream for any slot that has not reached the batch's start. That alone removes the wrong answer. A changed slot set also resets the position, so the new slots get a replay and keep their entries, and copies of dropped slots are cancelled. The other two ways to advance a slot already prove their own interval: a heartbeat by the slot's write count, and a peer's fences by their floor.
- **Test:** `StreamFollowerTest.doesNotExtendEntryOverGapBetweenItsSlotAndBatch` and `replaysNewSlotsIfHistoryChangesBeforeTheirFirstBatch`, and `PeerRefillTest.stopsCopyingSlotsThatItNoLongerTracks`.
- **Cost:** one comparison per slot and batch, outside the read path.
