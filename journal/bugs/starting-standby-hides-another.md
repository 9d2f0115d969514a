# A starting standby hid a new one

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** While a listed reader was in a long recovery, commits did not wait for a new standby behind a writer endpoint. Its promotion lost them.
- **Cause:** A server can stream before it accepts connections, so any one new WAL sender was attributed to it.
- **Fix:** Only a sender with its last slot and application name is. A time limit was rejected, because commits would then wait for an excluded standby during its rebuild. A standby with an equal name, or beside a reader that this origin has never seen streaming, stays hidden meanwhile, and [is not confirmed while it lacks a commit](rebuilt-candidate-was-confirmed.md).
- **Test:** `StandbyMatcherTest.recordsSenderWhoseNameStartingInstanceHasNotUsed`.
- **Cost:** A listed standby that starts under a new name counts as unlisted until it answers.
