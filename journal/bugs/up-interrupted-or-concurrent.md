# An interrupted or concurrent `up` lost processes or the configuration

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After Ctrl-C, `restart` and `down` exited with 0 and left nodes running. Of two `up` commands, one deleted the other's file.
- **Cause:** Pids were recorded after all nodes had started, and nothing serialized commands.
- **Fix:** Nodes are found by their command line, since any record follows the start. Commands that write the configuration hold `ConfigLock`; `down` does not, so it can end a waiting `up`.
- **Test:** `LocalCommandsIT.stopsNodesWhosePidsWereNeverRecorded`, `createsOneClusterForConcurrentCommands`.
- **Cost:** None measured.
