# An upgrade shifted a store that had never been shifted

- **Found by:** an independent test of [the recovery of shifted versions](upgrade-lost-conditional-writes.md).
- **How it showed:** a store of 26d684c had 100 MiB of log and one change of leader, and no member had restarted. After an upgrade of all nodes at once, 155 of 231 rows had other versions, and four had a rejected value in place of an acknowledged one.
- **Cause:** a member adopted the shifted state whenever that had fewer conflicts on versions. A stale condition, which the leader had rightly rejected, can hold in the shifted state by coincidence.
- **Fix:** a condition must also name a version that the row has had in the shifted state and never in the unshifted one. Only a shifted leader gives out such a version.
- **Rejected:** counting only conditions above the row's version. A shifted replay rejects earlier conditional writes, so its versions can be the lower ones.
- **Test:** `ShiftedVersionsIT.staleConditionDoesNotShiftState`.
- **Cost:** a member whose log could have been shifted loads its state up to once more.
