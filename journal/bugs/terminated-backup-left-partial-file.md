# A terminated backup left a hidden partial file

- **Found by:** a tester of the operator's tools.
- **How it showed:** after `SIGTERM` during `backup`, `.backup-N.partial` stayed beside the target.
- **Cause:** only a `finally` block deleted the file, and a signal skips it.
- **Fix:** the JVM also deletes the file when it shuts down. `SIGKILL` still leaves it.
- **Test:** `BackupFileIT`.
