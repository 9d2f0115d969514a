# One slow key failed every key of its `getAll`

- **Found by:** two testers of the core.
- **How it showed:** a migration locked one table. With a timeout above 4.5 s, a batch with one of its keys lost the cached keys of other tables too. With any timeout, a batch that also had a view with a reference failed as a whole, and blamed the event loop.
- **Cause:** the keys of a call advance in rounds. Expired answers were read again only after the slow key had used all the time. Each level of references got a whole new timeout, so the watchdog ended the call.
- **Fix:** `SessionReader` gives every read of a call the rest of one deadline. If a call is incomplete 1 s before that, or at half of a shorter timeout, `BatchCall` reads each view and each answer that is about to expire by itself. Every result is checked for staleness when the call completes.
- **Test:** `CallDeadlineTest`.
- **Cost:** a call that is that late reads its views' parts a second time, without sharing them among views. Any `getAll` reads the clock once more, and one with a miss adds an entry to the deadline queue.
- **Rejected:** expanding each root by itself from the start, which reads a shared part once for each view in every call. Ending slow keys early, which fails a key that would have met the timeout.
- **Elsewhere:** a gateway expands each key by itself and has no watchdog, so there a slow part fails only its view. Each of its reads has its own timeout.
