# The state digest omitted forks, epochs and dropped ids

- **Found by:** a review of the store's recovery.
- **How it showed:** two states that differed only in these had equal digests, so a follower could keep other ancestors or refuse other attempts than the leader. It was not seen on running members.
- **Cause:** the digest had only the history id and the numbers of request ids.
- **Fix:** it includes the forks, the log's time, the summary of the dropped ids, and an incremental hash of the writers' epochs.
- **Test:** `StateDigestTest`.
- **Cost:** at most 200 more words are hashed per log entry.
