# A gateway never told reconnecting workers of lost commits

- **Found by:** a tester of the contracts with outside libraries.
- **How it showed:** a worker that connected for each request committed a row and read it. After a restore it read the older row 20 times, with no error.
- **Cause:** a new connection started from the session's current count of losses, so only connections that were open at the loss reported it.
- **Fix:** the session also counts the losses that some connection has reported, and a new connection starts from that count. Member gateways had the same defect and share the fix.
- **Found in review:** a new connection still sent its commits before that report. All but the first of a pipeline became `INDETERMINATE`, on every new connection, until some caller read. A connection without a position now counts as outdated while a loss is unreported.
- **What remains:** the session is told once, not each of its workers, and a restarted gateway does not know what its predecessor had seen. Tokens cover both, as the manual says.
- **Test:** `HostSessionTest.sharesNoProbeOfEarlierHistory`, which used to expect the silent answer, and `reportsLossBeforeFirstCommitOfNewConnection`.
