# A Django transaction's read ignored a token that covered lost commits

- **Found by:** a tester of the web packages.
- **How it showed:** after a lossy promotion, a `POST` that wrote and then read a view got the old title and committed. Only a later `GET` got 503.
- **Cause:** of the two paths to `read_values`, only the fallback passed the token.
- **Fix:** both go through `read_database`. `require_token_position` has its own SQLSTATE, `55H01`, which the transaction's read raises as `HistoryChangedError`. The response discards the token.
- **Test:** the cases with `read-in-transaction` in `test_user_lost_commits.py`.
- **Cost:** one more statement in such a read.
