# Model checking

## Problem

One model of the whole protocol, with explicit message channels, had not finished for leases with inexact positions, and covered neither the primary group nor histories.

## Choice

Eight small models that share one assumption: an answer reflects every write through its `validThrough`. The cache models have no channels. They choose the whole write history first, and then let any answer, receipt, batch or heartbeat of that history arrive at any step. This is a superset of loss, delay, duplication and replica lag, and it removes messages in flight from the state. A peer is likewise any state that holds the invariants which the model proves of the node itself.

Leases with inexact positions now finish in 2.5 million states at 4 positions. Two larger searches were run once, before slot reassignment was added to the models, with no violation: `leases_inexact LAST_POSITION=5` (12.3 million states, 508 s) and `numbered_deletes LAST_POSITION=4 SLOT_WRITE_COUNT=4` (3.9 million, 867 s). Time goes into transitions, not states: each state has dozens of successors.

The deadline model stores saturating ages instead of times, so it covers runs of any length.

## Rules that the first design lacked

Each was found by reasoning while writing the model, and then confirmed by a counterexample. They are now mutants.

- `NO_CANDIDATE_FLOOR_TERM`: a candidate's vote for itself is a vote. A rolled-back member could win a term in which it had already voted.
- `STATUS_OMITS_UNFLUSHED`: a leader replicates before its own flush, so the start-up status must include unflushed entries.
- `APPEND_OVERTAKES_STALLED`: rechecking the term on the reply is not enough. A stalled append of the old leader can truncate an entry that the new one has committed.
- `ACKNOWLEDGE_BEFORE_ADOPTION`: a receipt from a new history must wait until the client has adopted it, or the next read comes from the old one.
- `MISMATCH_SURVIVES_ADOPTION`: "a probe sent after the mismatch" must mean the latest mismatch, or two quick restores take a client backward.
- `DELETE_COMPLETES_POSITION`: contiguous numbered deletes do not complete their own position, since one transaction can write two keys of a slot.

## Wrong guesses

- The first near cache model had readers load the stream position before the entry. The code instead attaches entries to a stream and rechecks the attachment, so the model was rewritten. The new one shows that an entry must be detached when it is evicted.
- The only violation in an unmutated model was the model's own fault: a half-finished drop of a session entry continued in the process to which the session had moved.
- Frozen values are modelled on a cache node, where they were a candidate. The product has them only in the near cache.

## Models written after the code

`forwarding.pml`, `stream_waits.pml` and `write_numbers.pml` found no violation. The feed's tree got no model of its own: `near_cache.pml` already delivers any segment of any node at any time, which includes whatever a tree can do to whole segments.

`view_forks.pml` found a bug once it had prepared transactions. Two writers of one list took the same odd number. One committed and was lost in a failover. The other was prepared, survived, and committed after the new history's first round, which is the only one that raises the versions of surviving writes. Two values then had one version, and so one ETag. `ForkIT.raisesViewVersionForTransactionThatWasPreparedBeforeFork` reproduced it on PostgreSQL.

Reading the fix showed a second case, which no model had: DDL or a bulk write that the new history's first round is the first to see. That round raised the table's offset only by a sequence value, and the fork's 2^32 applied only to later write numbers. In `ForkIT.exceedsLostVersionsInTableThatChangedBeforeFirstRound` the new version was 203 below a lost one, and the mutant `CHANGED_TABLE_NOT_RAISED` gives two values one version. The fork now raises such a table's offset.
