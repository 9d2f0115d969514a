# One data directory made two intact ones look outdated

- **Found by:** independent tests of the core and of the operator's tools.
- **How it showed:** a second restore of one backup was undone by the host that had missed it. A directory on which `up` had built another cluster made both real members discard their data.
- **Cause:** in both cases the one directory has later starts of the other two members, so `StartReport` took theirs for old copies.
- **Fix:** two directories that have not started since one restore replace a third that has. A start id also shows whether its directory was empty. If one directory has seen both peers start empty and theirs have not, the records cannot tell which side is right, so the members wait for the operator.
- **Test:** `ForeignDirectoryIT.secondRestoreOfTwoMembersReplacesDirectoryFromFirstRestore` and `directoryThatRefilledAnotherClusterReplacesNoDirectory`.
- **Cost:** the wait in the second case. A start on an empty directory has 52 random bits.
