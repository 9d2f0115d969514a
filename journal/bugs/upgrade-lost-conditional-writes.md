# An upgrade in place lost conditional writes on shifted versions

- **Found by:** an independent test of the upgrade from 26d684c.
- **How it showed:** a restart under 26d684c had [shifted the members' versions](restart-replays-entries-of-snapshot.md). All 20 conditional writes that the leader acknowledged afterwards were gone after a rolling upgrade, and after one of all nodes at once.
- **Cause:** the shift was only in the old leader's memory until its next snapshot, so the corrected replay rejected conditions on shifted versions. Also, the state of whichever member led first replaced the others.
- **Fix:** three parts.
  - `ShiftedStateRecovery` replays a long log of format 1 or 2 with and without the shift. It saves the shifted state as a snapshot if that has fewer conflicts on versions, in the last term in which the counts differ. Only terms that began after the log was long enough for a shift count.
  - A follower compares all its rows with those of a leader of the earlier release. If they differ it does not campaign, so that leader leads again after its own upgrade.
  - After a start of all members, `UpgradeElection` transfers the leadership to a member with another state and fewer such conflicts, or else to the last leader.
- **Rejected:** refusing to start, because the old process and its memory are gone by then. Adopting the old leader's downloaded state, because it has no log index.
- **Left open:** the earlier release loses these writes itself at each change of leader, so the leader must stop last, and `restart` now uses that order. In an independent test, a stop in random order changed 29 of 432 values, and an upgrade without such conditions 3 of 231. [A later fix](upgrade-kept-another-state.md) uses more evidence.
- **Test:** `ShiftedVersionsIT`, `ConflictLogTest`, `RestartCommandTest`.
- **Cost:** a member whose log could have been shifted loads its state up to five times, until its next snapshot. In a rolling upgrade, each follower reads the table from the leader once. If both followers differ, commits stop while the leader restarts: 15 s with 100 MiB of data on a loaded machine.
