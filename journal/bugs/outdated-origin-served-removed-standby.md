# An origin with an old file served a removed standby

- **Found by:** an independent test of failovers on several hosts.
- **Symptom:** after `member remove`, the standby was promoted and confirmed for other use before the origins were restarted. The backup origin served the copy's rows and committed to it.
- **Cause:** an origin follows the promotion of any instance in its file.
- **Fix:** before it confirms or serves a replica's writable server, an origin reads the member list in that server's data. It refuses if this cluster published that list after the origin's file and without the replica.
- **Test:** `OutdatedConfigurationIT.servesNoPromotedServerOfRemovedReplica`.
- **Cost:** one query for each failover. Until it is restarted with the new file, the primary's origin still watches the removed standby, and refuses requests once that is promoted.
