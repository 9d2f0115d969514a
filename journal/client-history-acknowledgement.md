# Acknowledging a history change

## Problem

After a restore, a session failed until a caller had received `HistoryChangedException` once. `ClientFuture` overrode
17 methods to detect that, and an exception's `getCause()` changed the session. A handler of another future that
ignores its argument is invisible, so such a session failed for ever. `tests/test_java_client.py` reproduced it.

## Options

All were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Fail one call, received or not | An abandoned future swallows the error, and the session goes backward silently. |
| A blocking call acknowledges when it throws | Old programs keep working, but there are two rules, and one thread acknowledges for all that share the session. |
| The default session resets after a log line | Silent for the program. |
| `acknowledgeHistoryChange()`, and an optional listener that may call it (chosen) | One rule. The error's text names the call. |

An acknowledgement counts only after a call has failed. Otherwise a second thread's late acknowledgement of one loss
could hide the next. `isRetrySafe()` is false until then, so that a generic retry loop does not spin.
