# The fallback refused a token on every request

- **Found by:** a tester of the web packages.
- **How it showed:** the cluster was down, a cached row was written, and a synchronous standby was promoted. Every earlier visitor then got 503 until the cluster returned.
- **Cause:** such tokens have a covering position, so any promotion is a possible loss. The fallback turned that error into "unavailable" and kept the token.
- **Fix:** Django and Spring raise the error of a changed history, and discard the token. A visitor gets one 503.
- **Test:** `test_fallback_reports_possible_loss_once_while_cluster_is_down`.
