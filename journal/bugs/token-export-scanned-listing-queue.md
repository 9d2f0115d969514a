# `export_token` scanned the listings' queue

- **Found by:** a tester of the web packages.
- **How it showed:** while an old snapshot kept dead rows, the call grew from 0.3 ms to 4.6 ms in 90 s.
- **Cause:** it tested `listing_change` for any row with a sequential scan.
- **Fix:** it uses the index, for the transactions that have ended since the last batch.
- **Test:** `FallbackTokenIT.coversChangeOfListingWithoutScanningItsQueue`.
