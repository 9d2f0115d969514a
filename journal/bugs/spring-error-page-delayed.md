# A filter's write after `sendError` could delay the error page

- **Found by:** a review of the Spring starter's filters.
- **How it showed:** in a unit test, output after a commit between `sendError` and the error dispatch had a delay of 5 s.
- **Cause:** a response appears committed then, although the error dispatch can still set cookies.
- **Fix:** a dispatch whose response is not committed discards the pending delay.
- **Test:** `CommitBarrierTest.ignoresCommitBetweenSendErrorAndErrorDispatch`.
- **Cost:** none.
