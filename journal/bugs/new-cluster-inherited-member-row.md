# A new cluster ignored its uncached prefixes

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `--uncached-prefix` had no effect in front of a PostgreSQL database in which an earlier cluster had published its member list.
- **Cause:** the row replaced the configuration file, whichever cluster had written it.
- **Fix:** the row lists the prefixes that publications have removed, and every other prefix of the primary's file applies too. A cluster id was not added, because existing files and rows have none. So a prefix that the earlier cluster explicitly removed stays removed until `config publish`. `up` then fails; `node` does not.
- **Test:** `ViewPublisherTest.addsConfiguredPrefixesThatNoPublicationRemoved`, `ViewPublicationIT`.
- **Cost:** a prefix that an earlier release removed by publication, but that is still in the origins' files, applies again.
