# A client without a database made other clients' misses fail

- **Found by:** an independent test of the core.
- **How it showed:** one client was cut off from the origins with 20,000 misses. A quarter of another client's reads then failed with `max_lease_count is reached`.
- **Cause:** all connections shared one limit, first come, first served.
- **Fix:** when the table is full, a miss displaces the oldest key of the largest holder, if that has over twice the requester's keys. Ending a lease early is safe, as its expiry is. A fixed share per connection was rejected, because it would refuse a single busy client while the table is empty.
- **Test:** `LeaseTest.grantsLeaseWhileAnotherConnectionHoldsAllTheRest`.
- **Cost:** two hash lookups per miss.
