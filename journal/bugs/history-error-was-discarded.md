# A session read below its own write without a history error

- **Found by:** independent tests of the Java client and of recorded histories.
- **How it showed:** after the database lost a commit, a timed-out call, an abandoned future or a `getAll` with a repeated key took the session's only `HistoryChangedException`. The next read returned the older row.
- **Cause:** the session discarded its floors when the error was created.
- **Fix:** the floors stay, in the session and its tokens, and fail every call until a wait throws the error, a handler of a call that was not abandoned gets it, or a `KeyResult` returns it. A successful `completeExceptionally` would not be enough: nobody may look at the future, or its `get` may have timed out. `allOf` takes over an error without calling the future. A first fix counted that as receipt, and an independent test lost the error in an `allOf` whose `get` had timed out. Repeating the `Transaction` of an unused future lost it too. Futures now carry it in a `PendingHistoryException`, which they pass on unread.
- **Test:** `HistoryErrorTest`, `StarterIT.keepsUnreceivedHistoryErrorInCookie`.
- **Reproduction:** those of the repeated key and the timed-out call lose an acknowledged commit by promoting a candidate, which is no longer possible. Their copies declare the standby unpromotable, and then promote and confirm it. Both show the bug on 26d684c and pass on bbeeee7.
- **Cost:** concurrent calls all get the error, and a session whose outcomes nobody examines keeps failing. That includes a fallback handler on another future that ignores its argument: the client cannot distinguish it from a wait that timed out.
- **Not fixable:** `other.thenCompose(client::getAsync)` makes the same calls on the client, its future and its exception whether a fallback follows or nobody uses the result. If the session continued after N such calls, N unused ones would lose the error (`keepsErrorPendingAfterManyUnusedCompositions`).
