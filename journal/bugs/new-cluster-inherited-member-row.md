# A new cluster ignored its uncached prefixes

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `--uncached-prefix` had no effect in front of a PostgreSQL database in which an earlier cluster had published its member list.
- **Cause:** the row replaced the configuration file, whichever cluster had written it.
- **Fix:** the row lists the prefixes that publications have removed, and every other prefix of the primary's file applies too. The list counts only in the cluster that wrote it. Existing files have no cluster id, so the row has a fingerprint of the signing secret. A publisher without that secret writes none, and its removals count in every cluster; `up` then fails.
- **Test:** `ViewPublisherTest.addsConfiguredPrefixesThatNoPublicationRemoved`, `ViewPublicationIT`.
- **Cost:** a prefix that an earlier release removed by publication, but that is still in the origins' files, applies again. So does any removed prefix in those files after a change of the signing secret.
- **Shared secrets:** `init` and `up` give a new PostgreSQL cluster a random `cluster_id`, which its publications append to the row. A row with another id removes no prefix (`SharedSecretsIT`). Its members still count, because the hosts of one cluster can have files from two runs of `init`.
- **Remainder:** with the earlier cluster's signing secret and `cluster_id`, the origins have the same inputs as that cluster's own after a replacement of their disks, where the removal must count. `up` fails, but `node` and `start` do not (`tools/known-issues/test_uncached_prefixes.py`).
