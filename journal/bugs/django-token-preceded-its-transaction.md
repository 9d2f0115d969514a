# A Django transaction's token preceded its commit

- **Found by:** a tester of the web packages.
- **How it showed:** a user who had read their edit inside its transaction got the older value, without an error, after a lossy promotion. After a lossless one, 8 to 10% of such users got 503.
- **Cause:** the token was exported before the commit, so it could not cover the edit. If a round was running, it also had a distant covering position, and kept it until the user's next read.
- **Fix:** after such a read, the middleware probes before it writes the cookies. That replaces the token with an ordinary one.
- **Test:** `test_token_covers_exactly_the_edit_that_its_transaction_has_read`.
- **Cost:** the response waits for one probe, or for its timeout if the gateway is silent. A failed probe does not fail the response.
