# Commands on a copied data directory changed the original

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `up` on the copy exited with 0 without a node of its own, and `delete` removed the original's row.
- **Cause:** A copy has the same ports and credentials, and any answer with the node's id was accepted. On other ports, the copied member list still named the original.
- **Fix:** A status counts only from the node's own pid. `CopyCheck` refuses a command if a process of another data directory answers as a member. For a process of another namespace, it compares the device and inode that the node reports with its own directory's. A primary ignores the addresses of a stored list that shares none with its primary group.
- **Test:** `LocalCommandsIT.refusesCommandsOnACopyOfTheRunningCluster`, `refusesCommandsOnACopyIfTheOriginalDirectoryIsNotVisible`, `OriginTest.keepsOwnMembersIfTheDataHasTheMemberListOfAnotherCluster`.
- **Cost:** Each command lists the machine's processes, and may ask admin ports. With 500 processes and other clusters running, `config check` took 1.3 s instead of 1.0 s.
