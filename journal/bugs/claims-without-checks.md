# Some claims had no check

- **Found by:** a review of the project's claims.
- **Symptom:** No wrong behaviour was seen. The claims below lacked evidence.
- **Cause:** The checks were missing, had not been repeated, or had lost their logs.
- **Fix and test:**

  | Claim | Check |
  |---|---|
  | The rule for two restarted store members | `model/peer_restarts.pml`, which found [a bug](two-lost-disks-keep-history.md) |
  | The trigger detects bulk writes | `BulkWriteIT.stopsRecordingWhenTriggerFindsTooManyWrites` |
  | `recordDatabaseCommit()` | `StarterIT.showsEachEditToItsUser` |
  | Power loss at peak load loses nothing | An independent test on one machine lost none of 7.8 million commits in 12 power losses. `scripts/check-power-loss` covers a lower rate. No valid run on separate machines exists. |
  | The last full check covered the release, although three commits followed it | `.ci/run` covers each commit's tests, but only the `promotion` part of `scripts/check-independently`. |
  | Violations in runs on many machines were errors of the checker | None is possible, because their logs are gone. [The journal](../many-machines.md) says so for the two largest counts, and which violations a replay bug could explain. |
