# An unreachable host hid an unlisted standby

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** After a failover from a lost host, an unlisted standby of the new primary was never recorded.
- **Cause:** Its sender counted as possibly that host's until a scan had accounted for every sender, which never happened.
- **Fix:** The second scan in which the host is unreachable records the sender. The record goes if that host later claims it.
- **Test:** `StandbyMatcherTest.recordsSenderOfFirstScanUntilUnreachableHostClaimsIt`.
- **Cost:** A listed standby that streams but is unreachable can show as unlisted meanwhile.
