# A connection read older values before its history error

- **Found by:** an independent test of the gateway.
- **Symptom:** After a restore, 9 of 12 pipelining connections got the restored value before `HISTORYCHANGED`. After a failover, a pooled connection that had not itself seen the lost commit got no error at all.
- **Cause:** The error went to the first command that asked for a probe, which need not be the oldest. Each connection checked only its own positions.
- **Fix:** The error is pending on the connection until the next read or commit replies. `SessionPosition` holds the highest position of all connections and of the floors from other gateways, and every connection that was in use reports its loss. A connection that is first used after the loss cannot be told from a new caller, so only a token covers it.
- **Test:** `ReplyOrderTest.reportsHistoryChangeInFirstReplyWhenLaterCommandDetectsIt` and `reportsLostCommitToOtherConnectionsOfPool`.
- **Cost:** More connections get the error, once each. A read makes a few more comparisons. In three short runs of `bench operations --value-bytes 100 --run-ms 800 --table-size 4MiB`, the gateway's CPU time for `resp_get` was 299 µs (281-348) before and 307 µs (245-326) after, which is too coarse to show a cost.
