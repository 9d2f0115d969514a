# One follower's stalled disk stopped all replicas

- **Found by:** an independent test of the core.
- **Symptom:** With the file system of one follower frozen, no replica received further commits.
- **Cause:** The follower judged its lag by the leader's last commit index, which stops with its appends. It kept answering that there were no new entries.
- **Fix:** A follower is unavailable once it has completed no append, not even an empty one, for eight failure timeouts.
- **Test:** `ResourceLimitIT.followerIsUnavailableWhileItsAppendsAreBlocked`.
- **Cost:** One clock reading per append.
