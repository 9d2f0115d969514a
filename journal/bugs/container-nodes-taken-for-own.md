# Commands took a container's nodes for their own

- **Found by:** an independent test of the fixes of the operator's tools.
- **How it showed:** `up` was refused while a cluster with the same path ran in another mount namespace.
- **Cause:** processes were recognized by the text of their directory's path.
- **Fix:** the path must lead to the same directory from the process's root. For another user's process, whose root is inaccessible, the text still decides.
- **Test:** `RunningNodeTest`.
- **Cost:** none.
