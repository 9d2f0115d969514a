# A large commit on a slow link deposes the store's leader

- **Found by:** a tester of limits.
- **Symptom:** With 20 to 50 Mbit/s to the followers, one commit of 16 MiB ends the leader's term. With one member down, all commits failed for 5 to 9 s, and reads for up to 3 s.
- **Cause:** Ratis steps down after five failure timeouts without a reply to an append. Every append, the empty ones included, queues behind the large entry on one connection. A probe is a log entry, so it waits too.
- **State:** Open.
- **Tried and reverted:** Empty appends on a second connection, while a large transfer was within its timeout. That kept the leader on a slow link, but also one whose entries could not arrive, since each reconnection started a new timeout. A tester of the store dropped the leader's packets above 1,000 bytes and committed 1 to 15 MiB: reads and commits failed until the fault ended, against a failover in 2 s. With 4 Mbit/s from the leader alone, the gap in commits grew from 1 s to 12 s. At 20 Mbit/s, reads still failed for about 2.7 s.
- **Rejected:** Counting `PeerChannel.isReachable` as a reply. It also holds when only the leader's messages are lost, or when the follower's disk has stalled.
- **What a fix needs:** Evidence that the transfer advances, such as a follower's acknowledgement of each fragment of an entry. That changes the wire protocol. A probe that does not wait for the entry changes the protocol of freshness.
- **Tests:** `tests/test_slow_links.py` shows the failed reads, as an expected failure. `StalledTransferIT` requires the failover of a leader whose transfer stalls.
