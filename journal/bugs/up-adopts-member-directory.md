# `up` built a second cluster around a member's files

- **Found by:** an independent test of the operator's tools.
- **Symptom:** An error advised `up` for the data directory of a stopped `node`. That directory then outdated the other two members.
- **Cause:** A directory without `fencecache.json` counted as new.
- **Fix:** `up` and `init` refuse a directory in which nodes have files or run. A failed first `up` renames the files that it created.
- **Test:** `LocalCommandsIT.createsNoClusterAroundTheFilesOfAMember`.
- **Cost:** None.
