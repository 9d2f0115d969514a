# A temporary file on one disk ended a store member for good

- **Found by:** a tester of the operator's tools.
- **How it showed:** with 400 MiB of rows on 1 GiB disks, another file took 200 MiB of one disk for 25 s. That member took no further snapshot, `status --check` passed, its log filled the disk, and every start failed.
- **Cause:** commits are admitted by the space of a majority, so one member's log can take the space of its next snapshot. Only a snapshot purged the log.
- **Fix:** such a member closes its log, deletes its files and is refilled, if both others have synced all of its entries (`SpaceReclaimer`). A leader hands over first, and a start makes the same check. `status` warns while a snapshot does not fit. Refusing commits for the fullest disk was rejected, because one full disk would stop all writes. Refusing appends on that member was rejected, because it repairs no directory that is already full.
- **Test:** `SpaceReclaimerIT`, `ClusterStatusTest.warnsOfMemberWithoutSpaceForSnapshot`.
- **Cost:** one snapshot transfer, during which the group has two copies. If two or three members lack the space at once, none deletes its files, and the operator must delete rows or add space.
