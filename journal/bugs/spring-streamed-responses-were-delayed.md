# Streamed responses without an edit took 5 s

- **Found by:** an independent test of the [delay after a late write](spring-documented-missed-edits.md).
- **How it showed:** a read-only export that calls `to_char`, a redirect followed by a click counter, and a download behind a filter that inserts an access log row each took 5 s. Twelve exports held every pooled connection meanwhile. With the relay stopped, 7 of 15 requests also missed what the previous one had read or written after its headers.
- **Cause:** the delay was the only protection of a safe request after its headers, and any suspected write started it. An asynchronous handler counted as running on the thread that had returned to the filters.
- **Fix:** a handler whose signature shows that it writes its own response gets a writing request's cookies with the headers. A publicly cacheable response is exempt, because a cookie would keep it out of shared HTTP caches; it keeps the delay. Commits of the filters' thread start no delay.
- **Test:** `StarterIT.setsWritingCookieForStreamingHandlerUnlessResponseIsShared` and `showsEditThatFollowsHeadersOfSafeRequest`; `CommitBarrierTest`. `tools/known-issues/test_spring.py` shows the remainder.
- **Cost:** two cookies on such a response, and for 30 s each of that user's reads probes the primary.
