# A Spring response without a cookie ended before its versions were visible

- **Found by:** a review of the known issues.
- **How it showed:** the user's next request missed a write after the headers of a publicly cacheable response with a `Content-Length`. Reads after the headers, as in a view, had no protection either.
- **Cause:** only a handler's writes delayed the response, and only its closing.
- **Fix:** the output that reaches the `Content-Length` waits. Reads, and writes outside the handler, start the delay if output follows them, which an access log does not cause. A handler that was delayed once gets a [cookie](spring-delay-slowed-read-only-pages.md) from then on.
- **Test:** `StarterIT.delaysResponseWithoutCookieAndSetsCookieForNextOfItsHandler`, `CommitBarrierTest`.
- **Remainder:** a request that overlaps such a response (`tools/known-issues/test_spring.py`). No cookie can reach it, so each part of the body would have to be 5 s old, which would make event streams useless.
- **Cost:** 5 s for the first such responses of a handler in each process. Later ones have cookies, which keep them out of most shared HTTP caches, and their users' requests probe the primary for 30 s.
