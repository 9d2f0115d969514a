# A large commit on a slow link restarted until its timeout

- **Found by:** a tester of the core.
- **How it showed:** 15 MiB over 12 Mbit/s had an unknown outcome after 30 s. The same rows in five transactions committed.
- **Cause:** a call without a reply after 4 s replaced its connection, although the request was still being sent. Any call behind it on that connection did the same.
- **Fix:** each unanswered request of over 64 KiB extends the timeout of its peer's calls by its sending time at 1 Mbit/s. The caller's timeout is unchanged, and so is the rule that the database refuses a late attempt.
- **Test:** `SlowLinkTest`.
- **Cost:** while such a request is unanswered, only `TCP_USER_TIMEOUT` or a change of the primary ends a silent connection early. A link below 1 Mbit/s can still restart an upload.
