# A pooler led an origin back to the primary that it had replaced

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** With PgBouncer between the origins and a writer endpoint, reads stayed stale and acknowledged commits were lost.
- **Cause:** The pooler answered new connections from its old ones, which renewed the old primary's lease. A commit on one server could also be acknowledged by a round on the other.
- **Fix:** An origin that has accepted a later timeline refuses the earlier server, and marks it so that other origins' rounds fail there too. A restart ends both, because a rule on timelines alone would also refuse a restored backup. A commit reports its server's history, and a round on another server closes the remaining connections.
- **Test:** `WriterEndpointIT.servesNoReplacedPrimaryToWhichPoolerStillLeads`, `PendingCommitTest`.
- **Cost:** Requests fail while the pooler uses its old connections. An origin that has seen only the old server is not stopped until another has marked it.
