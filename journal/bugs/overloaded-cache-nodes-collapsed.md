# Overloaded cache nodes answered a fifth of their capacity

- **Found by:** a simulated test of the client, and then `scripts/bench-node-overload`.
- **Symptom:** At twice their capacity, three nodes answered 22% of it. Reads still failed 10 s after the load had fallen to half of the capacity.
- **Cause:** A client sent every read at once. The excess waited in the nodes' sockets until it was overdue, was repeated on other nodes, and was served after its timeout.
- **Fix:** A node reports its backlog, and each client then holds the excess behind a window. It refuses the excess only while its unanswered reads keep growing ([design](../load-shedding.md#a-report-from-the-node-and-a-window)).
- **Test:** `OverloadTest` with default settings, `NodeBacklogTest`, `BacklogMonitorTest`, `BacklogReportTest`.
- **Cost:** One byte in each get, and two clock reads for each turn of a connection. A hit took up to 0.2 µs more on each side. A node with a backlog counts as failed after 300 ms of silence instead of 30 ms. An overload that the database could have absorbed is now refused.
