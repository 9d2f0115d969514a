# With umask 077, the socket group could not reach a nested socket directory

- **Found by:** a tester of the connectors.
- **How it showed:** the gateway served, and `www-data` got "Permission denied".
- **Cause:** `SocketDirectory` set the mode of only the last directory that it created.
- **Fix:** it sets the mode of each.
- **Test:** `test_directories_admit_the_group_whatever_the_umask_is`.
