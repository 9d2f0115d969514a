# `AsyncContext.complete()` set no cookie

- **Found by:** an independent test of the clients.
- **How it showed:** after a `GET` request that edited in a task and completed without a body, 8 of 10 reads missed the edit, on Tomcat, Jetty and Undertow.
- **Cause:** no filter runs after `complete()`.
- **Fix:** the request returns a wrapper of the context. Its `complete()` and its response set the cookies, and its `start` binds the user's session.
- **Test:** `StarterIT.setsCookieWhenAsyncContextCompletesWithoutBody`.
- **Cost:** the context cannot be cast to the container's class.
