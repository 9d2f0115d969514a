# A restart excluded a candidate in a recreated cluster

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** The primary of a cluster that was created after a failover restarted, and then ignored its standby's promotion.
- **Cause:** Each new history excluded the stored `primary_id`, which was a node id of the earlier cluster.
- **Fix:** Each round corrects `primary_id`, and a restart excludes no server.
- **Test:** `PromotionIT.excludesNoCandidateThatHasPrimaryIdOfEarlierCluster`.
- **Cost:** One more statement in each round.
