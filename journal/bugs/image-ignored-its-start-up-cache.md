# The image never used the start-up cache that it contains

- **Found by:** a tester of the operator's tools.
- **How it showed:** each new pod logged "Creating the start-up cache", and ran three further JVMs.
- **Cause:** a user who cannot write to the installation got only a directory of their own.
- **Fix:** `AotCache` first looks for complete files in the installation, without a lock.
- **Test:** `test_other_user_starts_with_the_start_up_cache_of_the_installation`.
