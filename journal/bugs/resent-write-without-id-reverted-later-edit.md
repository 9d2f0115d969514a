# A resent write without an id reverted a later edit

- **Found by:** an independent test of the gateway with the defaults of Lettuce, ioredis and redis-py.
- **Symptom:** A reply was lost with its connection, another caller edited the row, and the library's resend restored the earlier value.
- **Cause:** The gateway gave each copy its own request id.
- **Fix (partial):** `ResendDetector` keeps a fingerprint of each such write until its reply counts as delivered, and reports it to the other gateways if its connection ends first. An identical write that may be a resend commits only on the versions that the first one left. Otherwise it gets `INDETERMINATE`, which asks for an id. Returning the first result was rejected, because that would silently drop a new write.
- **What cannot be told apart:** A resend and a new identical write have the same bytes, and differ only in whether the caller read the first reply. RESP and HTTP do not acknowledge replies. If a proxy drops a reply and closes in order, a library that sends no name looks like two runs of `redis-cli`, which must both commit.
- **What is not covered:** A gateway that crashes loses its fingerprints, and so does the only gateway when it restarts. A report can arrive after the resend, since the first gateway may not have noticed the loss. Covering these needs a durable fingerprint with every commit. The evidence of delivery would still be lost, so every write that restores a recent value would be refused.
- **Test:** `ResentWriteTest`.
- **Cost:** A CRC32C of each value without an id, and up to 16,384 entries per gateway. A new connection of those three libraries is refused if its first write deliberately repeats an unconfirmed one on a changed row.
