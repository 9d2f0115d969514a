# A task's `open_scope()` hid its write from the scope that started it

- **Found by:** a reviewer of the client packages.
- **Symptom:** After waiting for the task, 19 of 20 reads had the old row.
- **Cause:** A new scope probed in case it read for another one, but kept its writes to itself.
- **Fix:** Its writes count for the scopes that were active when it opened. A long-lived worker's therefore cost later requests nothing.
- **Test:** `test_observes_write_in_scope_of_another_thread`.
- **Cost:** A job's write makes the overlapping jobs and requests that started earlier probe. Reporting its reads too would make nearly every read of a threaded worker probe.
