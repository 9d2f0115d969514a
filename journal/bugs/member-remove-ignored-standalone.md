# `member remove` did nothing to a `standalone` process

- **Found by:** a tester of the operator's tools.
- **Symptom:** the command reported success, and the process kept watching the standby. Its promotion then failed all reads. `stop` also reported success for a node that kept running.
- **Cause:** the commands look for a process per node, and skipped a node without one.
- **Fix:** `member`, `stop` and `restart NODE` refuse while a `standalone` process runs the cluster.
- **Test:** `test_standalone.py`.
