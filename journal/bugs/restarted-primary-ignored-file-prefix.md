# A rolling restart did not apply a prefix in the primary's file

- **Found by:** an independent test of the fixes of the operator's tools.
- **How it showed:** after any publication, keys under a newly configured prefix still came from caches.
- **Cause:** a restarted origin adopted its peers' view, and then ignored its own of the same version.
- **Fix:** probes carry the configured prefixes that no publication has removed, whichever view the origin has adopted.
- **Test:** `ViewPublicationIT.appliesPrefixOfFileAfterRollingRestartUntilItsRemoval`.
- **Cost:** one more probe when an unchanged file is published.
