# `FenceCacheTemplate.getAll` returned a row under another key

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** another request changed the collection of keys during the call, and 910 of 2,993 results were shifted.
- **Cause:** the collection was iterated once to read and once to label the results.
- **Fix:** it is copied first. The client's own `getAll` iterates once.
- **Test:** `StarterIT.labelsRowsOfCollectionThatChanges`.
- **Cost:** one copy of the key list.
