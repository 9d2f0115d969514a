# Edits were not recorded with an own executor, an early data source, `COPY`, `updateRow()` or a function

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** 8 to 20 of 20 next reads missed the edit.
- **Cause:** the starter listed the ways to write, and assumed that everything else only reads.
- **Fix:** the default is reversed. A request with an unsafe method is a write, whatever it does. In other requests, so is any function call except a few built-in ones, and any use of the driver's own objects or of an updatable result set. `@Async` methods get their session from the method's proxy and not from the executor. Both recorders are registered before other post-processors.
- **Test:** `StarterIT.showsUndetectedEditOfUnsafeRequest`, `recordsEditOfAsyncMethodOnOwnExecutor`, `wrapsDataSourceThatPostProcessorDependsOn` and `recordsJdbcWritesOutsideSpringTransactions`.
- **Cost:** each cache call in a writing request, and each of that user's calls in the next 30 s, first waits for one probe.
