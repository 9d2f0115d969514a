# A call that had timed out swallowed its session's loss

- **Found by:** a slow run of the independent check's restores.
- **How it showed:** the watchdog ended a read as the history changed. Its session then read the new history, and never got `HistoryChangedException`.
- **Cause:** the engine later failed the same call for the loss, and `historyChangeListener(Session::acknowledgeHistoryChange)` acknowledged an error that nobody received.
- **Fix:** if the call's future has already ended, the session returns to a history that no lineage contains, so its next call fails.
- **Found in review:** a `getAll` whose first key had acknowledged the loss still waited for a slow key, and its caller could leave meanwhile. A batch now ends at its first such error.
- **Test:** `AbandonedCallTest`, `CallDeadlineTest.reportsHistoryChangeOnceWithoutAwaitingSlowKey`.
- **Cost:** the listener then runs twice for one loss.
