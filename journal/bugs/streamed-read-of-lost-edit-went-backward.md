# A user who had read their lost edit in a streamed page went backward silently

- **Found by:** a tester of the web packages.
- **How it showed:** a user edited, and read the edit after a response's headers. After a lossy promotion, the next page had the old title and status 200.
- **Cause:** the token of that read came too late for a cookie.
- **Fix:** if the user's token lacks their edit, Django and Spring probe before a streamed response's headers. Express probes before the handler of the next safe request. The commit id of a request that has not written starts with `read-`, so streams alone cause no such probe.
- **Test:** `test_user_lost_commits.py`. Another user's commit in a streamed page [stays open](../tokens-for-uncovered-reads.md#what-stays-open), as an expected failure.
- **Cost:** one probe after each write, which usually replaces that of the next read. While the cache is down, that response waits for the refusal. In Express this includes a page that reads nothing.
