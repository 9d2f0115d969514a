# A resent write without an id reverted a later edit

- **Found by:** an independent test of the gateway with the defaults of Lettuce, ioredis and redis-py.
- **Symptom:** A reply was lost with its connection, another caller edited the row, and the library's resend restored the earlier value.
- **Cause:** The gateway gave each copy its own request id.
- **Fix (partial):** `ResendDetector` keeps a fingerprint of each such write until its reply counts as delivered, and reports it to the other gateways if its connection ends first. An identical write that may be a resend commits only on the versions that the first one left. Otherwise it gets `INDETERMINATE`, which asks for an id. Returning the first result was rejected, because that would silently drop a new write.
- **What cannot be told apart:** A resend and a new identical write have the same bytes, and differ only in whether the caller read the first reply. RESP and HTTP do not acknowledge replies. If a proxy drops a reply and closes in order, a library that sends no name looks like two runs of `redis-cli`, which must both commit.
- **Restarts:** A gateway that stops writes its fingerprints to its node directory (`ResendIndexFile`), and its next process loads them before it listens.
- **What is not covered:** A crash, and a resend that reaches another gateway before the report. Take two runs in which a connection writes `draft`, another writes `final`, the gateway crashes, and a new connection writes `draft`. In the first, the network dropped the first reply, and the third write is a resend that must not commit. In the second, the reply arrived, and a user restores the draft. Every gateway and the database get the same bytes at the same times, so a gateway either reverts the edit or refuses an ordinary write. Even choosing the refusal needs a fingerprint that survives the host. That would be a database record with every write without an id, which was not built. The confirmations of replies would still be lost, so after a crash every write that restores a value of the last 10 minutes would be refused.
- **Test:** `ResentWriteTest`, `GatewayFaultIT.refusesResendWithoutIdAfterRestartOfOnlyGateway`.
- **Cost:** A CRC32C of each value without an id, and up to 16,384 entries per gateway. A new connection of those three libraries is refused if its first write deliberately repeats an unconfirmed one on a changed row.
