# Permits in the built-in store

**Problem.** Request ids have no order, so a delayed or repeated write could revert a later edit. Five expected-failure tests lost data that way. `model/permits.pml` came first: 856,522 states and 11 caught mutants.

| Question | Chosen | Rejected |
|---|---|---|
| Where are numbers drawn? | When a log entry is applied. Concurrent draws share the entry, as probes do. | Ranges that a leader reserves: a deposed leader would hand out numbers below its successor's edits. |
| Where is the edit number? | In the row, behind a flag. Old rows load unchanged, and a store that draws no permit adds no byte. | A fixed field: 8 bytes for every row, and a conversion of each old snapshot. |
| What does a write without a permit store? | The last drawn number. A permit is refused if it is at or below the row's number. | Odd and even numbers: equivalent, and not needed with one counter. |
| What does a collected tombstone raise? | A floor per slot, which applies only to absent keys (32 KB). | The retention floor: one delete would limit every permit to the outbox's retention. |
| What happens when outcomes fill their memory? | Their retention falls from 10 minutes toward 2 s, which only expires old permits. | Refusing new commits, as chosen ids did at 5,300 commits a second. |

By calculation, the default 3.2 million outcomes last about 100 s at 25,000 commits a second. The cost to commits without permits was not measured.

**A wrong guess.** A cancellation seemed as safe to drop as a conflict. In an idle store, however, the position does not move, so the test of the attempt's start let the cancelled attempt commit. The store now also tests the time in its id (`RequestDeduplicatorTest.cancelledIdNeverCommits`).

`ReplicaTest` had sized its buffers for entries of format 1, whose header is 52 bytes shorter. Its byte limits rose by 22%, so that they hold as many entries as before.
