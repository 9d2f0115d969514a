# A restarted store member never rejoined while writes continued

- **Found by:** a tester of the operator's tools.
- **How it showed:** with 400 MiB of rows on 1 GiB disks and 10 MB/s of overwrites, a member that was stopped for 12 s did not serve within 90 s.
- **Cause:** with little space the leader compacted every few seconds. Each compaction deleted the snapshot that was being sent, or the log after it, so the refill started again.
- **Fix:** a compaction that only the disk requires waits until the follower has the snapshot and the committed log (`RefillTracker`). Until that compaction has ended, commits must fit on the leader's own disk. The wait also ends if the follower becomes unreachable, or makes no progress for 30 s. Keeping the old snapshot beside a new one was rejected, because such a disk has no space for it. The member now serves after 10 s, with no write refused.
- **Test:** `ResourceLimitIT.leaderWithSmallDiskPostponesCompactionUntilRefillEnds`, `ResourceLimitIT.leaderTracksRefillOfFollower`, `RefillTrackerTest`.
- **Cost:** on nearly full disks, writes can get `OVERLOADED` during a refill: 157 of 1,694 commits in a run with 438 MiB of rows, in which the member served after 9 s. A follower that is always slower than the writes causes that repeatedly. Each acknowledged append makes one lookup in a map that is usually empty.
