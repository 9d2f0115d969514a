# A second reading of permits, failover and the write path

## Counterexamples from the design

Each was checked against a mutant of a model or a test on PostgreSQL.

| Counterexample | Mutants | Test |
|---|---|---|
| A version recurs after a delete, a collection or a restore | `VERSION_REPEATS`, `VERSION_REPEATS_AFTER_RESTORE`, `ROW_COLLECTED_ABOVE_SEQUENCE` | `CleanupIT.raisesVersionOfRowThatReturnsAfterManyWritesAndCollection` |
| A wait for replication blocks rounds or the cluster's own rows | `ROUND_WAITS_FOR_STANDBY` | `SynchronousCommitIT.servesReadsAndReservedRowsWhileCommitsWaitForStandby` |
| A lost round fails a session that saw no lost write | `VALID_FROM_IS_HEAD`, `READ_SKIPS_BARRIER`, `RECEIPT_PRECEDES_BARRIER` | `SynchronousCommitIT.keepsReceiptsAndAnswersOfOtherKeysValidAcrossLossOfRounds`; one case is open |
| A backup tool or subscriber counts as a standby | `SUBSCRIBER_CONFIRMS` | `StandbyLossIT.takesNoBackupToolForStandby` |
| A later permit deletes a row whose insert is uncommitted | `ABSENT_ROW_NOT_LOCKED`, `UNCHANGED_ROW_NOT_RECORDED` | `PermitIT.recordsEditThatChangesNothing` |
| A permit as the write number repeats a version | `PERMIT_IS_WRITE_NUMBER` | |
| A bulk write keeps earlier permits valid | `BULK_WRITE_KEEPS_PERMITS` | `PermitIT.refusesPermitThatPrecedesSql` |
| A key counts as unwritten over a gap, a prefix or another history | The four `UNWRITTEN_*`, `FLOOR_OF_NAMED_KEYS_ONLY` | `OutboxFenceTest` |
| A skipped round skips a scheduled publication | `SKIPPED_ROUND_MISSES_DUE_ROW` | |
| A skipped round skips the checks of other servers | | `PromotionIT.refusesProbeAfterPromotionWhileRoundsAreSkipped`, which was missing |

The mutant `TRIGGER_COMMIT_IS_HARMLESS` first survived `catalog_checks.pml`, whose checker took a transaction's write for its migration. The two are now separate sets.

## WAL senders

No order of polls and connections made `SenderAttribution` accept an unlisted sender. A backward step of the primary's clock can, for as long as the listed standby's own sender is missing from the scan. That sender then has no receiver left, so commits are refused again.

Its caller had a hole. An unlisted standby that streams from a listed one refused commits only while the listed one answered polls. Once it was silent, commits were acknowledged although both still had connections. It now counts until its own sender ends. The first test passed without the fix: it waited for one poll timeout, and the origin's poll had begun up to 0.2 s later.

An origin whose polls of its own server failed, while its rounds succeeded, missed a new unlisted standby. Refusing then would fail the commits of every loaded server without standbys, so [rounds now list the senders](postgres-unlisted-standbys.md). No check can see a standby that is disconnected.

## The lost round that remains

[Earlier options](postgres-failover-assumption.md) tried to let the successor tell what a lost round held. Two more try to let the old primary tell that the round has only replicated writes, so that the successor's first batch covers it.

| Option | Why not |
|---|---|
| The trigger records `synchronous_commit` | A canceled wait makes a synchronous commit visible too, and a stall is when waits are canceled. |
| Compare each write's WAL position with the standby's | The write id precedes the commit record, whose position SQL cannot read. |

So during a stall a new write is either withheld, which stops reads, or handed out without proof. The explicit error after both a stall and a failover stays.

One way remains untried. A write id is now a WAL position, so the successor could verify a copy of the lost batches: each of their writes must be in its outbox, with an id before the timeline's switch. Only the old primary's origin has that copy, and it is often lost with its server. The successor also cannot wait for it, so a lineage would have to grow after its history has begun, which no client or cache node allows.

## Listings, migrations, planned commits and the fallback

Each defect was predicted by reading, and then shown by its test before the fix.

| Defect | Fix | Test |
|---|---|---|
| `distinct` dropped the rows that it did not choose, and with them the times at which their aggregates change. A variant whose sale began stayed unlisted until the next write. The random views have aggregates only on the root. | With an aggregate that uses the clock, those rows stay as entries without a key. | `ListingShapeIT.choosesAnotherJoinedRowWhenItsAggregateChangesWithoutWrite` |
| A migration file with `BEGIN` and `COMMIT` was committed even by `--dry-run`, which dropped a column. The check came afterwards. | The file runs in `EXECUTE`, where the server refuses those commands. Parsing it ourselves could miss a procedure that commits. | `MigrationOptionIT.changesNothingIfMigrationEndsItsTransaction` |
| A migration renamed an enum label in another view's `where`, because only locked tables counted as altered. | So do those whose fingerprint differs. | `MigrationOptionIT.refusesMigrationThatBreaksViewWithoutLockingItsTable` |
| A migration's deferred triggers failed the installation. | They run before the script. | `MigrationOptionIT.runsDeferredTriggersOfMigrationWithItsSearchPath` |
| `read_values` returned an empty page for a misspelled key with an enum part, where the cache has no such row. | It checks the other parts' spelling too. | `ReadValuesIT.returnsTheSameBytesAsAnOrigin` |
| [A listing's reference was `null`](listing-references.md#a-row-that-is-deleted-again-during-the-read) while its row kept returning. | A further probe | `test_listing_references.py` |

What held:

| Mechanism | Attempt | How |
|---|---|---|
| Ancestors, `or` and `distinct` | Cycles, moved subtrees, changed ids, a depth limit, an aggregate on two tables' columns | Ten seeds of `ListingTreeIT`, which is new, because no random test had ancestors |
| `Sequencer.suspendListing` | A suspension is lost with its round, or a round is skipped after it | Read. The listing stays pending, so the probe fails. The insert changes the idle state. |
| A listing that is behind | It becomes current between a round's check and its snapshot | Read. Its complete step then began after the call. |
| `ProbeWindow.findListedPosition` | A ticket has a known position of a lost history | Read. Tickets from before the adoption are discarded. |
| Planned commits | A row is deleted, inserted again or folded between the condition and the lock; a trigger discards the write; the request id commits concurrently; an asynchronous commit is repeated | Read. Each ends in the general function or waits for a round. |
| The same | Conditional increments of one row, while SQL increments it through updates, a delete and insert, `TRUNCATE`, a rewrite, a disabled trigger and a changed key, with cleanup every 50 ms | One run of 40 s lost none of 470 commits and 423 SQL increments. |
| `OuterTransaction` | A query of the planner commits the migration | Read. Each matches the pattern or has no transaction command. A new query of two transactions would not. |
| `read_values`, `DatabaseFallback` | A page out of range, a cached read after a fallback, a routing `DataSource` | Read. The last gives its default target, which the manual requires to be the primary. |
| `StreamSubscriber`, `Relay`, `RelayLog` | A silent subscription resumes after a gap; a fork within a batch | Read. Nothing tested the fork, so `RelayLogTest` is new. |

By reading, a constraint that is added to a domain does not outdate a plan, which then still counts as free of user code. Its writes to cached rows are found anyway. Only a `CHECK` that truncates or alters a table could tell, and PostgreSQL itself assumes that a `CHECK` is immutable.

### The fixes that followed

No defect was found. Only the first attempt was also run: a joined row that changed 17 to 100 times a second gave no `null` and no error in 3,771 reads of a listing and a view that refer to a listing.

| Fix | Attempt | Why it fails |
|---|---|---|
| [Recorded absences](listing-references.md#a-reference-to-a-listing-whose-row-comes-and-goes) | A row exists between two steps only through a joined row, or only by the clock | Its root is among the step's either way. |
| | The referrer is installed after a skipped state | It reflects no state from before its installation. |
| | The target was behind in between | The invalidation of its prefix raises the absent answer's `validFrom`. |
| A referrer's changed flags | An origin with the old catalog reads the new version | Each read compares the definition id in its snapshot. |
| Senders in the round | A receipt needs no new round | The round that sequenced its write followed the commit, and listed them. |
| Foreign objects in the latest snapshot | The writer has `session_replication_role = replica`, which turns the cascade off | It then invalidates its table. That is safe, but costs each such transaction above `READ COMMITTED` a flush of the table's keys. |
