# A frozen standby failed the misses of its zone

- **Found by:** a tester who recorded histories.
- **Symptom:** 296 of 7,505 reads failed after a standby was stopped with `SIGSTOP`, while the other servers were idle.
- **Cause:** The origin answered pings and queued every read. Only a tenth was hedged, and the retry of the others chose the same replica.
- **Fix:** A standby's origin declines reads while all its queries have been unanswered for 250 ms, and declines a waiting read after 1.5 s. A client avoids a replica at which a read has timed out.
- **Test:** `ReadDispatcherTest.declinesReadsOfSilentStandbyBeforeTheirTimeout`; `ZoneFillTest.retriesElsewhereWhenLocalReplicaAnswersOnlyPings`.
- **Cost:** Reads of the first 250 ms that get no hedge still take 1.5 to 2 s. Declined reads go to the primary, not to another standby.
