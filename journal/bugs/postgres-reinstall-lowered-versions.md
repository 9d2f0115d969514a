# Uninstalling and installing after a restart of PostgreSQL lowered versions

- **Found by:** an independent test of PostgreSQL tables and views.
- **How it showed:** a write after the reinstallation had a lower version than one before it.
- **Cause:** each new history puts versions at least 71 minutes ahead of the clock, and a new schema started them from the clock.
- **Fix:** while versions are ahead of the clock, the last `uninstall` leaves an empty schema whose name holds their upper bound. `install` starts above it and drops it. A faster clock was rejected: one that outruns a restart per second exhausts the versions' range.
- **Test:** `InstallerIT.raisesVersionsThatAreAheadOfClockAcrossRemovalOfSchema`.
- **Cost:** an `uninstall` within hours of a restart leaves an empty schema.
