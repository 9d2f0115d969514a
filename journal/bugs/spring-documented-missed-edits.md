# Four documented cases missed a user's own edit

- **Found by:** a review of the manual's caveats.
- **How it showed:** 12 to 19 of 20 reads missed an edit made by an auto-commit `SELECT` of a function, in a task with the application's own `TaskDecorator`, or after the response's headers, or were made through the client bean.
- **Cause:** the first two are those of [unrecorded writes](spring-unrecorded-writes.md). No cookie can follow the headers. The client bean knew nothing of users.
- **Fix:** an unsafe request sets its cookies before its handler runs. A new commit id alone was not enough, because a parallel request can observe it before the commit happens, so a second cookie makes every read observe for 30 s. The client bean reads with a staleness of zero while its caller has a recent commit. Routing its calls to the user's session was rejected: callers without cookies would have lost the guarantees of the default session. No cookie can signal a safe request's first write after its headers, or a write over 25 s after them. The end of such a response therefore waits until the write is 5 s old. Holding back each part of the body was rejected: an import that reports each row would take 5 s per row. So a part of the body, though [not its last byte](spring-response-ended-before-visibility.md), can still precede the write's visibility. [Cookies for streaming handlers](spring-streamed-responses-were-delayed.md) cover most such responses.
- **Test:** `StarterIT.showsEditThatFollowsHeadersAndAnOverlappingRead`, `showsEditToClientBean` and `endsResponseOnlyOnceEditWithoutCookieIsVisibleToAll`; `CommitBarrierTest`.
- **Cost:** the probes of unrecorded writes, and one volatile read per call of the Java client. A response with such a late write holds its thread for up to 5 s more.
