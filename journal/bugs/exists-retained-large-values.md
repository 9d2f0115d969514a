# `EXISTS` retained the values of its rows

- **Found by:** an expected-failure test of bursts of large misses.
- **Symptom:** 600 connections each sent `EXISTS` for 20 rows near 1 MiB, and the gateway closed most of them. One `EXISTS` of over 32 such rows was `REJECTED`.
- **Cause:** It ran as an `MGET`, so its values counted against `buffer_memory` and the limit of one reply.
- **Fix:** `KeyRead` keeps only the positions and whether the row exists. It does not read the parts of a view, which exists if its root does.
- **Test:** `ResourceLimitTest.retainsNoValuesForExists`, `ViewTest.countsExistingViewWithoutReadingItsParts`.
- **Cost:** One small object per existing row.
