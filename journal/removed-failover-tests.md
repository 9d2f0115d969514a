# The tests that went with the failover candidates

Commit a19d198b replaced the detection of standbys with [one assumption](postgres-failover-assumption.md), and deleted four test classes. A second reader compared their tests with today's. **The replacements are not as strict, because the product promises less.** Each hazard that the deleted checks prevented is now either refused, or shown by an expected failure.

| Deleted | Scenario | Today |
|---|---|---|
| `UnlistedStandbyIT`, and the reproductions that promote a standby beside a running primary | The cluster keeps serving the old primary | **Restored** as an expected failure in `test_promoted_standbys.py`. With `manual`, the write is refused, except in the expected failures of `test_promotion.py`. |
| | An unlisted standby streams, directly or in a cascade | Commits are refused (`StandbyLossIT`, `test_synchronous_standby.py`). |
| | An unlisted standby is disconnected, and then promoted | An expected failure in `test_failover_limits.py` |
| `CandidateFlushIT` | A listed standby lacks an acknowledged commit, and is promoted | **Restored** as an expected failure in `test_promoted_standbys.py` |
| | A standby has flushed but not replayed, has other WAL, or is unpromotable | `SynchronousCommitIT`, `DivergedStandbyIT`, `StandbyLossIT` |
| `RestoredCandidatesIT` | A restored dump makes commits wait for fewer standbys | `acknowledgesNoCommitWithoutStandbyAfterRestoreOfDumpFromBeforeIt` |
| `DdlTriggerIT` | DDL on an unconfirmed server | An expected failure in `test_promotion.py` |
| | A dump with an administrator's event trigger and a grant on the catalog | **Restored** in `test_dump_restore.py`, where it [found a bug](bugs/restore-fired-event-trigger.md) |
| | Rounds during a restore; a reassigned installation | `servesNothingUntilDumpIsRestoredAndThenRaisesVersions`, `CatalogFactIT.servesTableAfterItsObjectsAreReassigned` |

The other tests checked the records of candidates, their exclusions, or the privileges of our event triggers. None of those exists now, and `UpgradeIT.dropsEventTriggersAndExclusionsOfFormat4` checks their removal.
