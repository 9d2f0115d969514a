# A copy for other use took over the cluster

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** An excluded or unpromotable standby was promoted for a drill and confirmed as its error said. The cluster served it in place of the running primary.
- **Cause:** `confirm_primary()` stands for two statements: that the old primary is stopped, and that the copy does not replace it.
- **Fix:** Before the first round on such a server, its origin asks the old primary. If that has run without a restart, the first statement is false, and the origin marks the copy. Rounds then fail on it until another confirmation. The primary's origin refuses too while the copy is listed and running, because the application may have moved there.
- **Test:** `ConfirmationIT.servesNoCopyThatWasConfirmedBesideRunningPrimary`.
- **Cost:** An operator who confirms before stopping the old primary must confirm again.
