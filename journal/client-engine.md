# The client engine

## Threads

Everything runs on one event loop except the freshness check, so that a near-cache hit needs no hand-off. Probe samples are an immutable snapshot. A session's floors sit behind an optimistic lock, and most reads raise nothing and write nothing. Only the event loop moves a session to another history: a caller with an outdated snapshot could otherwise move it back and lose its floors.

Floors are indexed by key hash, in sessions and in tokens. A collision can only raise a floor.

`getAll` checks all of its answers again at the end, because an early one can expire while a slow key is awaited.

## Hedging

A fixed hedge delay spends the whole budget on a network slower than that delay. The delay is therefore 1.5 times a running 90th percentile, and at least 3 ms. In simulated time, with round trips of 2, 10 and 30 ms, under 2% of reads are hedged, and a paused owner still costs less than four round trips (`HedgingTest`).

A slow read does not show that its node is slow, since it may be waiting on a lease. A ping decides. Pongs stay out of the percentile: they come mostly from slow peers, which would raise the threshold until those peers looked healthy.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A client short of CPU collapsed and stayed down. 97% of reads failed for a whole run, and in 15 s 418,156 leases expired against 24,528 stored fills. Each loop iteration started up to 65,536 reads, and a miss needs three iterations. | A half-scale flash sale on an overloaded machine | Start 256 operations per iteration, and refuse new ones while the backlog is 250 ms old. A smaller run on the same overloaded machine then recovered by itself. |
| A commit acknowledged just after a history change left the report to the session's next call. A token exported first hid the change. | Simulation (seed 122), and reading the code against the model | Such a commit fails with an unknown outcome. |
| That fix used up the session's one report. The application repeated the commit and never learned of the change. | A black-box recording of a PostgreSQL crash | A commit with an unresolved attempt leaves the session in the old history. |
| With the primary group down, all 355,825 refusals were 2 s timeouts. | `overload.json` | After 2.5 s without a probe reply, a read that needs one waits only 50 ms. |
| After a total cold start, reads timed out walking eight slow nodes that all refused. | `overload.json` | Go to an origin after 100 ms and two nodes. Send a restarted node no reads until it answers a ping. |
| A hot key whose database reads failed was retried at network speed: 7,524 reads in the stampede scenario. | `FailureScenarioTest` | A failed bypass read collects further callers for 50 ms before it reports. |
