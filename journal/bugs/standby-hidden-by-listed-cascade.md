# A listed standby hid the unlisted one from which it streamed

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** `postgres check` passed, and the middle standby was not recorded. Conversely, a listed standby behind a proxy on another port was recorded as unlisted.
- **Cause:** Without a slot, only the port decided whether a receiver belonged to a sender.
- **Fix:** A receiver belongs to a sender if an address shows it, or if the sender started within 1 s after it. Addresses alone were rejected, because replication can use another network. Two such standbys that connect within that second, or within the error of their clocks, still look like one.
- **Test:** `StandbyMatcherTest.recordsSenderOnlyIfListedReceiverUsesAnotherServer`.
- **Cost:** A listed standby without a slot or a matching address shows as unlisted if it took over 1 s to connect, or if a clock has been stepped since.
