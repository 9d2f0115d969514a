# A malformed `tsvector`, `ltree` or `hstore` was reported as an outage

- **Found by:** an independent test of the PostgreSQL adapter.
- **Symptom:** the commit was resent until its timeout, and then failed as `UNAVAILABLE`.
- **Cause:** these types reject input with SQLSTATE 42601 or XX000.
- **Fix:** after one retry, a rollback with either state is an invalid request.
- **Test:** `CommitValueIT.rejectsMalformedValue`.
- **Cost:** an internal error of the server that recurs in the retry uses up the request id too.
