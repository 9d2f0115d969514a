# Setting back both the store's disks and its clocks can repeat versions

- **Found by:** a review of [the store's forks](../forks.md). No run has shown a repeated version.
- **Symptom:** By the proof, new versions can be lower than lost ones, and equal to them with a small probability.
- **Cause:** A new history starts its versions at the clock, or at a random distance if the clock is behind the log.
- **Fix:** None exists. With old disks and old clocks, every input equals that of a cluster that never had the lost commits. Sessions and tokens still get their history error, since they carry the history's id.
- **Test:** `RestoredLogTest.restoresWithResetClockAreMillionsOfVersionsApart` covers the random distance.
