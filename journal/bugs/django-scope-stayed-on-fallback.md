# A long-lived Django scope never left the fallback

- **Found by:** a reviewer of the client packages.
- **Symptom:** Ten seconds after the gateway was back, a worker still read the database, and failed when the fallback was full.
- **Cause:** One failure of the cache marked the scope for its lifetime.
- **Fix:** The scope tries the cache again 5 s after each failure, with a probe.
- **Test:** `test_returns_to_cache_inside_a_scope`.
