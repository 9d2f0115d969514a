# A write that waited in its connection's queue reverts a later write

- **Found by:** an independent test of the gateway with ioredis.
- **How it showed:** a write waited behind four writes of locked rows and timed out at its caller. Another connection wrote its key, and the first write committed 10 s later.
- **Cause:** a commit's timeout starts after the connection's earlier replies. The library keeps the connection after its own timeout, so the gateway sees no sign of it.
- **Fix:** once a queue has made no progress for 250 ms, the gateway records other connections' writes. If a commit of that queue then times out, each one that waited through it is refused if its key has been written since (`QueueStall`).
- **Defect of the first fix:** it covered only parsed commands, so a second test got the same result with 300 reads before the write. The input behind a full queue now counts as having waited, until the queue has had capacity for 250 ms or 16,384 more writes and reads have been parsed.
- **Not fixed:** a wait behind commands that succeed, a longer backlog, pipelined HTTP, a later write within the first 250 ms, and a later write that passes no gateway. A caller that still waits sends the same bytes as one that has timed out, so a refusal there would fail ordinary concurrent pipelines in every failover.
- **Test:** `StalledQueueTest`. The remainder is `test_queued_write_keeps_later_write_of_other_connection`, as an expected failure.
- **Cost:** four timers a second for a connection that has queued commits. For up to 500 ms after the backlog of a timeout, a new write of a key that another connection has written can be refused too.
