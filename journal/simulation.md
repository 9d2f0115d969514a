# Deterministic simulation

## Problem

Real fault runs take minutes and cannot be replayed, and the models do not run the Java code. A stale read also needs several rare events in a row, so checking only what clients return finds little per run.

## Decisions

- **Check answers on the links, not only at the client.** An answer whose `validThrough` is false is already a bug, even if no read is 5 s stale yet. In the first full run of the mutants, 17 of the 35 that were caught failed this check (`ANSWER_IS_PROVEN`) first.
- **Tiny limits and a random subset of faults per seed.** 200 seeds forgot 39,591 fences and rejected 1,132 fills.
- **Consensus is replaced by its specification.** Ratis has its own threads and clocks. The group member and the replica above it are production code.
- **Mutants are token-level replacements compiled alone** and put first on the class path. Patches with context lines would break on unrelated edits, and a Maven build per mutant costs far more than the seeds that catch it. One of 36 still broke within ten minutes, because the rule that it mutates was rewritten; the runner reported it.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Seed 122 at d47477d, the only failure in 3,000 seeds | A commit sent in one history and acknowledged in the next moved the session and deferred the error to its next call. A token exported in between belonged to the new history, so the error was never raised. | The commit itself reports the change. |
| Seed 19104383 at b46367bf, the only failure in 5,000 | A replica copied a snapshot with a new leader's reservation, and the group was then restored to a log that had a write in place of that start entry. The replica applied the write above the reservation, and threw with a wrong position and version in its state. | A replica ignores reservations, since each entry carries its position. |
| The stampede scenario | A released lease passed to the next waiter at once. One key with failing database reads caused 39,422 of them in 10 s. | Grants pause for 10 ms after a release: 456 leases. |
| The same scenario, after hedging was added | Reads that gave up on the cache node retried the database with no delay: 7,524 reads, 7,047 of them bypasses. | A failed bypass read delays the next one. |

## What the simulator was bad at

The mutant `peer_fence_floor_ignored` needed 2,865 seeds, where the other mutants of the cache node needed at most 49. It takes a restart while the pipeline is stopped and a peer has forgotten a fence, which independent faults rarely produce. That combination became a fault of its own, `RESTART_DURING_BACKLOG`. It helped little: the mutant then needed 1,898 seeds, so that guess at the cause was at best incomplete.

Seven of 30,000 seeds at d7240d1 failed `RECOVERY` (950139, 1010391, 1041677, 1061180, 1070111, 1070878, 1071207): a client or replica never reached a restarted node again. The node had been killed during a one-way partition, between accepting a connection and answering its handshake. The real transport closes such a connection after 10 s, but the simulated one waited forever. Both now take the timeout from `Connection.HANDSHAKE_TIMEOUT`, and the seven seeds pass with the check and the faults unchanged.

## Paths that no seed reached

At b4d96b85, 4,000 new seeds passed (`./fencecache simulate --first-seed 19000001 --seed-count 4000`, in two parts). In the first 500, `--counts` showed no forwarded read: a second hop needs six nodes and 500 remote reads a second from one client, and seeds had at most five nodes and about 100 reads. No value exceeded 32 KiB, and messages were passed by reference. A connection became unwritable at 256 messages, which a feed subscription needs 12.8 s to send.

| Change | Share of seeds |
|---|---|
| Seven to nine nodes that reply late, while two clients read 125 keys per node and second | 8% |
| Half of the connections are unwritable at 6 messages | 25% |
| Values above 32 KiB | 10% |
| Every message passes through the wire codec | 20% |

Lowering the client's thresholds for the simulator would have been cheaper, but would have added a setting that no user needs. A seed still costs about 0.6 s of CPU. None of these changes found a bug.

Batches and feed segments are now checked on the links too (`RANGE_IS_COMPLETE`). Four new mutants that drop a fence or overstate a range fail that check within 4 seeds, and `peer_fence_floor_ignored` now needs 79 instead of 1,898. Four mutants of the forwarder's call ids need 55 to 261.

JaCoCo over 300 seeds showed that one branch of the feed that matters for safety is still unreached: a report with too many fences. `SlotReporterTest` covers it. The mutant `near_segment_of_other_history` survived five minutes of seeds, so it has a unit test too.

## The final build

At 8ff31210, on a shared 32-vCPU machine:

```sh
for index in {0..9}; do
  ./fencecache simulate --first-seed $((20100001 + index * 10000)) --seed-count 10000 --threads 20 --counts
done
scripts/check-mutants
scripts/check-model
```

None of the 100,000 seeds failed. They took 25 minutes and checked 331,986,445 reads. All 78 code mutants were caught, 59 of them by seeds up to 168 and the others by tests. So were all 127 model mutants. The 24 searches found no violation.

| Branch | Count |
|---|---|
| Forwarded reads: hits, failures | 8,396,565 and 1,557,171 |
| Batch requests | 4,508,641 |
| Replies that announce a large value | 645,392 |
| Feed values: pushed, in snapshots | 17,967,944 and 12,608,771 |
| Subscription requests between groups of the tree | 2,455,112 |
| One slot's ranges: after a gap, replayed, overlapping | 2,426,614, 238,403 and 163,244 |
| That slot's changes of reporter | 699,850 |

The last two rows compare each range that is sent to a client with the previous one, so two concurrent reporters count too.

Seeds 20,000,001 to 20,100,000 had passed at d86e2504, which lacks only the spacing of feed frames.

## Two commits at one instant

Two of 10,000 new seeds (44004252 and 44005255) reported a reverted edit. `PermitChecker` identified a commit by its position and time. Transactions that arrive in one packet share both when positions are not exact, so a write was attributed to another edit with a later permit. The checker now also matches the key and value. Both seeds passed with unchanged digests, so the runs were the same.

A second reader compared both versions. They differ only where transactions share an instant, and the earlier one then used an arbitrary edit's permit. The new one missed one case: a write without a permit that equals an edit's write at the same instant, such as two deletes of one key. It took both for the edit's, so a late write could revert the other unnoticed. The checker now counts the equal writes, and orders them at their commit if the edits have fewer (`PermitCheckerTest.rejectsCommitAfterWriteWithoutPermitThatEqualsSimultaneousEdit`).
