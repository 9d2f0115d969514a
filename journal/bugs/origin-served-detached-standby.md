# An origin with an old file served a removed standby that had other data

- **Found by:** a tester of the operator's tools.
- **Symptom:** a removed standby was promoted for other use, and the fallback origin read from it and committed to it. It had stopped streaming before the removal, or `member add` had reused its id.
- **Cause:** the origin looked for the removal only in the copy's own member list.
- **Fix:** an origin forgets an instance for good once any later member list lacks its replica: one that it adopts, or one that a listed server holds when the origin starts. `member add` does not reuse the id of a replica, which `secrets/postgres.ID.removed` records.
- **Test:** `OutdatedConfigurationIT`, `StandbyCommandsIT`.
