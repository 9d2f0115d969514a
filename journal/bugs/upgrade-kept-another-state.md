# An upgrade of a shifted store kept another state than the served one

- **Found by:** an independent test of [the first fix](upgrade-lost-conditional-writes.md).
- **How it showed:** a restart under 26d684c had [shifted the members](restart-replays-entries-of-snapshot.md). If no later write had a condition on a shifted version, a rolling upgrade changed 156 of 232 rows, 3 of them in their value. Rows also changed if the leader did not stop last, or if a follower crashed between that stop and the next election.
- **Cause:** conditions were the only evidence of a shift. The last leader was taken to be the member with the latest vote for itself, which a failed candidate has too. What a follower had learned from the old leader was only in its memory.
- **Fix:** three further kinds of evidence.
  - **Digests.** A follower whose rows differ saves the old leader's row digest in the file `upgrade`. The upgraded leader fetches it, and adopts the shifted state if only that ever has this digest. Such a follower serves no state while that leader is unreachable.
  - **Truncations.** Each entry's `truncateThrough` is the position of an outbox record in its leader's state, from 75 s earlier. A state without that record is not the state of that term's leader. This decides between a member's two replays, and between the members, for the last term with a transaction.
  - **Votes.** Each start saves the vote that it finds, because Ratis keeps only the last. The election prefers the member with the most votes in the last term with a transaction, or else in the last known term that a client can have seen.
- **An unshifted store** has its leader's digest and every truncated position in its plain replay, so neither test can shift it.
- **Test:** `ShiftedVersionsIT`, and upgrades of real clusters of 26d684c.
- **Cost:** a member with a long log of format 1 or 2 loads it only once another member answers. Applying an entry of those formats searches the outbox if it truncates.

## What the files cannot decide

Both cases need a stop of all members, and a log in which no truncation or condition fits only one state. `tools/known-issues/test_upgrade.py` has a real store for each.

1. **The leader does not stop last.** In one history, A leads term 5 and acknowledges writes. On SIGTERM it hands over to C, and then B and C stop. In another, B leads term 5, acknowledges the same requests with its own state, and hands over to C; then A and C stop. Each member now has the vote "term 6, C" and the same log, whose entries name their proposer only by a random id. Each snapshot depends only on the log and on that member's restarts. The directories are equal, but the first history needs A's state and the second B's. The upgrade keeps C's, which the store served last, and the others stay in `diverged-N/`.
2. **The shift is only in the leader's memory.** In one history, the leader restarts when its log is long. In another, it restarts earlier, and so is not shifted. Both then receive the same writes in the same terms. `starts` has a random id for each start but no log index, so the directories are equal. The second store is healthy, so a refusal would stop healthy stores.

A refusal in the first case was rejected too. Any change of leader without a later write leaves such directories, even if the new leader has served its state for days, and the store would stay down until an operator had guessed a member.
