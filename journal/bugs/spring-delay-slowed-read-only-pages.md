# The delay of Spring responses slowed read-only pages

- **Found by:** an independent test of [that fix](spring-response-ended-before-visibility.md).
- **How it showed:** a view with 100 reads took 300 ms instead of 2 ms. After one delayed response of a filter, every response of the server had cookies, also public images. An 80 KB response waited 5 s for a future that had completed before its headers.
- **Cause:** the writing cookie makes each read probe the primary. The filter's delay was recorded for the dispatcher servlet, which each request tested before its handler was known. Futures were never checked for completion.
- **Fix:** such handlers set `fencecache_stream`, which costs one probe per request, and only once they produce output. Completed futures are dropped before the token is exported.
- **Test:** `StarterIT.setsNoCookieForHandlerAfterDelayedResponseOfFilter`, `delaysResponseOnlyIfFutureIsPendingAtItsHeaders`, `delaysResponseWithoutCookieAndSetsCookieForNextOfItsHandler`.
- **Cost:** one more cookie name.
