# A deleted data directory blocked `up` and `down`

- **Found by:** an independent test of the fixes of the operator's tools.
- **How it showed:** after the directory of a running cluster was deleted, both commands refused.
- **Cause:** `up` saw the processes, and `down` required `cluster.json`.
- **Fix:** `down` stops nodes whose configuration file was deleted, and `up` names that remedy.
- **Test:** `LocalCommandsIT.stopsNodesWhoseDirectoryWasDeleted`.
- **Cost:** none.
