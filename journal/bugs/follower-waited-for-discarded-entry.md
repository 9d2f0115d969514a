# An upgraded follower could wait for an entry that was discarded

- **Found by:** a review of the upgrade. It was not reproduced.
- **How it would show:** a follower waits for the last entry of a leader of 26d684c before it compares their rows. If that leader crashes with three or more uncommitted entries, the next leader's log can be shorter. The follower then stays unready until the log grows, which it does not without calls.
- **Cause:** `StateVerifier.waitForLeaderLog` ended only at that index, or when the member itself led.
- **Fix:** the wait also ends with the leader's term, and the comparison starts again.
- **Test:** none. `ShiftedVersionsIT` covers only the wait that succeeds.
- **Cost:** none.
