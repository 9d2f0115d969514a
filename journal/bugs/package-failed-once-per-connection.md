# After lost commits, any user could get one 503 per pooled connection

- **Found by:** a reading of the code.
- **Symptom:** Users whose tokens covered no lost commit got errors, and lost their tokens.
- **Cause:** Each connection reports a loss once, and a session took that report as its own.
- **Fix:** After `HISTORYCHANGED`, a session repeats its pipeline behind a `DB.TOKEN`, which takes the report of whichever connection it gets. A lost token fails again. Sessions have their own pool, so the plain client still gets its reports.
- **Test:** `test_ignores_loss_that_only_the_connection_reports`.
- **Cost:** A process that uses both the plain client and sessions has two pools.
