# A write that waited in its connection's queue reverts a later write

- **Found by:** an independent test of the gateway with ioredis.
- **How it showed:** a write waited behind four writes of locked rows and timed out at its caller. Another connection wrote its key, and the first write committed 10 s later.
- **Cause:** a commit's timeout starts after the connection's earlier replies. The library keeps the connection after its own timeout, so the gateway sees no sign of it.
- **Fix:** None was implemented. Refusing every queued commit that another connection has overtaken would also refuse those of callers that still wait, as in concurrent pipelines or during a failover. A narrower rule could apply only after an earlier commit of the connection has timed out.
- **Test:** `test_queued_write_keeps_later_write_of_other_connection`, as an expected failure.
