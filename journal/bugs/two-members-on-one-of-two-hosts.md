# `init` put two members on one of two hosts

- **Found by:** a comparison of the promises with the code.
- **How it showed:** `init --primary-hosts A,B,A` was accepted, so the loss of one disk could lose acknowledged writes. `member replace` could move such a majority to the other host.
- **Cause:** `init` checked only `--hosts`, and `member replace` only whether the number of hosts fell.
- **Fix:** `init` checks the resulting members, and `member replace` refuses every move to another member's host. Both ignore case. Existing clusters start as before, and can move one member at a time to three hosts. [Two names of one host](two-names-of-one-host.md) were detected later.
- **Test:** `InitCommandTest`.
- **Cost:** a new store needs one host or three.
