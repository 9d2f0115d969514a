# An earlier cluster's dump cancelled a published prefix

- **Found by:** an independent test of published views.
- **How it showed:** a cluster that was rebuilt at the same addresses published `stock:`. After its predecessor's dump was restored while it ran, 20 of 40 stock reads returned an older quantity.
- **Cause:** the restored row had a higher version and this cluster's addresses, so it counted as a later publication.
- **Fix:** a row with another cluster's fingerprint removes no current prefix, unless it was committed through this origin. A row without a fingerprint, or of a cluster with the same `signing.secret`, still counts as this cluster's.
- **Test:** `ViewPublisherTest.keepsPublishedPrefixOnlyIfLaterRowIsOfAnotherCluster`.
- **Cost:** none on the read or commit path.
