# A delayed asynchronous response blocked the client's event loop

- **Found by:** an independent test of the Spring Boot starter.
- **Symptom:** A servlet called `AsyncContext.complete()` from the callback of a read. Other users got 503 for 5 s.
- **Cause:** The delay of a response without a cookie slept on the calling thread.
- **Fix:** `complete()` schedules the completion, except in a listener of a timeout or an error, after which the container would end the response. It also disables the timeout, which otherwise aborted a completed response during the delay.
- **Test:** `StarterIT.delaysCompletionOfAsyncContextWithoutBlockingCaller`.
- **Cost:** None.
