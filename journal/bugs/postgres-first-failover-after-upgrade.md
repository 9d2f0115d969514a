# The first failover after a schema upgrade stopped the cluster

- **Found by:** an independent test of the PostgreSQL failover fixes. No release had the bug.
- **Symptom:** after an upgrade to format 4 without a restart of PostgreSQL, a promotion made every read and commit fail until an operator excluded the stopped primary.
- **Cause:** only a new history set `history.timeline_stamp`, and an upgrade keeps the history. With a NULL stamp, the promotion counted as a restart, which excludes no server.
- **Fix:** the installer sets a missing stamp.
- **Test:** `UpgradeIT.followsFirstPromotionAfterUpgrade`.
- **Cost:** none.
