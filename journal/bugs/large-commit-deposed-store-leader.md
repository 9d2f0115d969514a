# A large commit on a slow link deposed the store's leader

- **Found by:** a tester of limits.
- **Symptom:** With 20 to 50 Mbit/s to the followers, one commit of 16 MiB ended the leader's term. With one member down, all commits failed for 5 to 9 s, and reads for up to 3 s.
- **Cause:** Ratis steps down after five failure timeouts without a reply to an append. Every append, the empty ones included, queued behind the large entry on one connection.
- **Fix:** While a large transfer is within its timeout, `FollowerAppender` sends the empty appends on a second connection. Their replies acknowledge no entry, and reads use no lease. They also keep the follower from starting an election.
- **Rejected:** Counting `PeerChannel.isReachable` as a reply. It also holds when only the leader's messages are lost, or when the follower's disk has stalled.
- **Test:** `SlowLinkIT`.
- **Cost:** If only the first connection stalls, during a large transfer, the leader steps down after that transfer's timeout: 0.5 s per MB later than before.
- **Not solved:** A probe is a log entry, so it still waits for the large one. At 50 Mbit/s the largest commit took 2.9 s, and no read failed. At 20 Mbit/s it took 7.1 s, and reads failed for about 2.7 s. A probe that a quorum of empty appends confirms would not wait, but changes the protocol of freshness.
