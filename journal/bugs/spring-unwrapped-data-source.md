# A write through an unwrapped data source got no cookie

- **Found by:** an independent review of the Spring starter's fixes.
- **How it showed:** a `GET` request that wrote through the driver's data source inside a pool did not count as writing.
- **Cause:** only beans have a recording proxy.
- **Fix:** a request counts as writing once `unwrap` returns another object to it. That object gets no proxy, because Spring Boot's metrics read an unwrapped pool's fields. An object that was unwrapped at start-up is therefore like any data source that is no bean.
- **Test:** `StarterIT.recordsJdbcWritesOutsideSpringTransactions`.
- **Cost:** that user's reads probe the primary for 30 s.
