# `config publish` had no effect after the database was set back

- **Found by:** an independent test of the operator's tools.
- **How it showed:** it exited with 0, and stock counts still came from caches.
- **Cause:** `up` lowered the file's version to the restored row's, so the next publication had a version that running nodes had passed.
- **Fix:** a publication takes a version above those of the row, the file and the running nodes, and fails unless the primary adopts it.
- **Test:** `ViewPublicationIT`.
- **Cost:** a publication takes a second longer while a node is down.
