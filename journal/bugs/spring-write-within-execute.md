# A read within `execute` missed that action's SQL write

- **Found by:** following a lead from an independent test of the clients.
- **How it showed:** `cache.execute` with a transaction and then `session.get` returned the old row.
- **Cause:** the starter observed commits only before the action.
- **Fix:** the user's session reads with a staleness of zero while it has a recent commit that it has not observed.
- **Test:** `StarterIT.showsEditWithinExecute`.
- **Cost:** one probe per such read.
